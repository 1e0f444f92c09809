package org.shortfall.protocol;

/**
 * What a site did with a {@link FeedMessage}. Only an accepted message changed any price.
 *
 * @param cause for the sender to read. If the message was accepted it is empty, or names a tick that was left out
 */
public record FeedOutcome(Status status, String cause) {
    public static final FeedOutcome ACCEPTED = new FeedOutcome(Status.ACCEPTED, "");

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
}
