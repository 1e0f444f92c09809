package org.shortfall.client;

import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.shortfall.protocol.service.Failure;

/** Why a call has no result. */
public final class ShortfallException extends RuntimeException {
    /** What the caller can do about it. */
    public enum Reason {
        /** No site answered in time, or a query failed at its node. An input's outcome is unknown: send it again, anywhere. */
        UNAVAILABLE,
        /** Too many calls are in flight, or the shard's heap or disk is nearly full. The call changed nothing. */
        OVERLOADED,
        /** The call is wrong, and changed nothing. */
        INVALID,
        /** It names an account or a position that the node does not have. */
        NOT_FOUND,
        /** The API token is unknown or revoked, or lacks the role. */
        FORBIDDEN
    }

    private final Reason reason;

    public ShortfallException(Reason reason, String message) {
        super(message, null, true, false);
        this.reason = reason;
    }

    public Reason reason() {
        return reason;
    }

    /** Whether a call failed for this reason. It sees through the wrapper that a future adds. */
    public static boolean is(Reason reason, @Nullable Throwable failure) {
        return (failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof ShortfallException known
                && known.reason == reason;
    }

    static ShortfallException unavailable(String message) {
        return new ShortfallException(Reason.UNAVAILABLE, message);
    }

    /** The same failure, for a call that has or may have changed something. It no longer says that nothing changed. */
    ShortfallException despite(String change) {
        return reason == Reason.INVALID || reason == Reason.OVERLOADED
                ? unavailable(getMessage() + "; " + change)
                : this;
    }

    ShortfallException adding(String sentence) {
        return new ShortfallException(reason, getMessage() + ". " + sentence);
    }

    static ShortfallException closed() {
        return unavailable("the client is closed");
    }

    static ShortfallException invalid(RuntimeException cause) {
        return new ShortfallException(Reason.INVALID, String.valueOf(cause.getMessage()));
    }

    static ShortfallException of(Failure failure) {
        Reason reason = switch (failure.cause()) {
            case UNAVAILABLE, FAILED -> Reason.UNAVAILABLE;
            case FULL -> Reason.OVERLOADED;
            case INVALID -> Reason.INVALID;
            case NOT_FOUND -> Reason.NOT_FOUND;
            case FORBIDDEN -> Reason.FORBIDDEN;
        };
        return new ShortfallException(reason, failure.message());
    }
}
