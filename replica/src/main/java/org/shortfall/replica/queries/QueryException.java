package org.shortfall.replica.queries;

import org.shortfall.protocol.service.Failure;

/** Ends a query with a failure for its caller. */
public final class QueryException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final String NO_SUCH_ACCOUNT = "there is no account ";

    private final Failure.Cause reason;

    QueryException(Failure.Cause reason, String message) {
        super(message);
        this.reason = reason;
    }

    static QueryException noSuchAccount(String account) {
        return new QueryException(Failure.Cause.NOT_FOUND, NO_SUCH_ACCOUNT + account);
    }

    Failure failure() {
        return new Failure(reason, String.valueOf(getMessage()));
    }

    /** Whether a node has said so, through whatever wraps its words. */
    public static boolean isNoSuchAccount(Throwable failure) {
        return String.valueOf(failure.getMessage()).contains(NO_SUCH_ACCOUNT);
    }
}
