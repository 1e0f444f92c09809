package org.shortfall.replica.queries;

import org.shortfall.protocol.service.Failure;
import org.shortfall.storage.StorageException;

/** Ends a query with a failure for its caller. */
public final class QueryException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final String NO_SUCH_ACCOUNT = "there is no account ";

    private final Failure.Cause reason;

    public QueryException(Failure.Cause reason, String message) {
        super(message);
        this.reason = reason;
    }

    static QueryException noSuchAccount(String account) {
        return new QueryException(Failure.Cause.NOT_FOUND, NO_SUCH_ACCOUNT + account);
    }

    /** The cause that a node gave, through whatever wraps it. History that is gone is not found, and any other fault may pass. */
    public static Failure.Cause causeOf(Throwable failure) {
        return switch (failure) {
            case QueryException known -> known.reason;
            case StorageException _ -> Failure.Cause.NOT_FOUND;
            default -> failure.getCause() == null ? Failure.Cause.UNAVAILABLE : causeOf(failure.getCause());
        };
    }

    Failure failure() {
        return new Failure(reason, String.valueOf(getMessage()));
    }

    /** Whether a node has said so, through whatever wraps its words. */
    public static boolean isNoSuchAccount(Throwable failure) {
        return String.valueOf(failure.getMessage()).contains(NO_SUCH_ACCOUNT);
    }
}
