package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.shortfall.client.PartlyAppliedException;
import org.shortfall.client.ShortfallException;
import org.shortfall.model.Grant;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.LaterTokenException;
import org.shortfall.protocol.FeedOutcome;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a call with an error, whose message names the cause and is meant for the caller. */
final class HttpFailure extends RuntimeException {
    private static final Logger LOG = LoggerFactory.getLogger(HttpFailure.class);
    private static final int NO_ROW = 0;

    private final int status;
    private final int row;
    private final String allowedMethods;

    HttpFailure(HttpResponseStatus status, String message) {
        this(status, message, NO_ROW, "");
    }

    private HttpFailure(HttpResponseStatus status, String message, int row, String allowedMethods) {
        super(message, null, false, false);
        this.status = status.code();
        this.row = row;
        this.allowedMethods = allowedMethods;
    }

    /** Rows count from 1. */
    static HttpFailure inRow(int row, InvalidInputException cause) {
        return new HttpFailure(HttpResponseStatus.BAD_REQUEST, "row " + row + ": " + cause.getMessage(), row, "");
    }

    static HttpFailure ofRefused(FeedOutcome outcome) {
        return new HttpFailure(HttpResponseStatus.BAD_REQUEST, outcome.cause(), outcome.row(), "");
    }

    static HttpFailure wrongMethod(String path, HttpMethod method, String allowedMethods) {
        return new HttpFailure(
                HttpResponseStatus.METHOD_NOT_ALLOWED,
                path + " takes " + allowedMethods + ", not " + method,
                NO_ROW,
                allowedMethods);
    }

    static HttpFailure busy(String message) {
        return new HttpFailure(HttpResponseStatus.SERVICE_UNAVAILABLE, message);
    }

    static HttpFailure of(Grant.Refusal refusal) {
        HttpResponseStatus status = switch (refusal.cause()) {
            case UNKNOWN_TOKEN -> HttpResponseStatus.UNAUTHORIZED;
            case LACKS_ROLE -> HttpResponseStatus.FORBIDDEN;
            case UNDECIDED -> HttpResponseStatus.SERVICE_UNAVAILABLE;
        };
        return new HttpFailure(status, refusal.message());
    }

    static HttpFailure of(Throwable thrown) {
        String message = String.valueOf(thrown.getMessage());
        return switch (thrown) {
            case CompletionException wrapper when wrapper.getCause() != null -> of(wrapper.getCause());
            case HttpFailure failure -> failure;
            case PartlyAppliedException _ -> new HttpFailure(HttpResponseStatus.UNPROCESSABLE_ENTITY, message);
            case LaterTokenException _ -> busy(message);
            case InvalidInputException _ -> new HttpFailure(HttpResponseStatus.BAD_REQUEST, message);
            case ShortfallException failure -> new HttpFailure(statusOf(failure.reason()), message);
            default -> {
                LOG.error("An HTTP call failed", thrown);
                yield new HttpFailure(
                        HttpResponseStatus.INTERNAL_SERVER_ERROR, "the node's log has the cause of this fault");
            }
        };
    }

    HttpReply reply() {
        JsonObject body = Json.object("error", String.valueOf(getMessage())).with("row", row == NO_ROW ? null : row);
        return new HttpReply.Whole(
                HttpResponseStatus.valueOf(status),
                HttpHeaderValues.APPLICATION_JSON,
                () -> Json.encode(body),
                allowedMethods.isEmpty() ? Map.of() : Map.of("allow", allowedMethods));
    }

    private static HttpResponseStatus statusOf(ShortfallException.Reason reason) {
        return switch (reason) {
            case UNAVAILABLE, OVERLOADED -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case INVALID -> HttpResponseStatus.BAD_REQUEST;
            case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
        };
    }
}
