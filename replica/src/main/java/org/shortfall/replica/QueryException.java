package org.shortfall.replica;

import org.shortfall.protocol.service.Failure;

/** Ends a query with a failure for its caller. */
final class QueryException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final Failure.Cause reason;

    QueryException(Failure.Cause reason, String message) {
        super(message);
        this.reason = reason;
    }

    static QueryException noSuchAccount(String account) {
        return new QueryException(Failure.Cause.NOT_FOUND, "there is no account " + account);
    }

    Failure failure() {
        return new Failure(reason, String.valueOf(getMessage()));
    }
}
