package org.shortfall.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a site did with a {@link FeedMessage}. Only an accepted message changed any price.
 *
 * @param cause for the sender to read. If the message was accepted it is empty, or names a tick that was left out
 */
public record FeedOutcome(Status status, String cause) {
    public static final FeedOutcome ACCEPTED = new FeedOutcome(Status.ACCEPTED, "");

    private static final Pattern ROW = Pattern.compile("row ([0-9]{1,9}): ");

    public enum Status {
        ACCEPTED,
        /** The site may have missed something, and takes nothing from this feed until an image. */
        GAP,
        REFUSED
    }

    public static FeedOutcome acceptedExcept(String cause) {
        return new FeedOutcome(Status.ACCEPTED, cause);
    }

    public static FeedOutcome gap(String cause) {
        return new FeedOutcome(Status.GAP, cause);
    }

    public static FeedOutcome refused(String cause) {
        return new FeedOutcome(Status.REFUSED, cause);
    }

    /** The cause of a refusal that the same tick would always bring. Rows count from 1, over all the parts of a message. */
    public static String inRow(int row, String cause) {
        return "row " + row + ": " + cause;
    }

    /** The row that the sender should leave out, or 0 if the cause names none. */
    public int row() {
        Matcher matcher = ROW.matcher(cause);
        return matcher.lookingAt() ? Integer.parseInt(matcher.group(1)) : 0;
    }
}
