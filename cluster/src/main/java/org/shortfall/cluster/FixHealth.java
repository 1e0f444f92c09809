package org.shortfall.cluster;

/**
 * How a FIX session is doing at one node.
 *
 * @param reason what is amiss, or empty
 */
public record FixHealth(String source, State state, String reason) {
    public enum State {
        BOOKING,
        /** The counterparty left by a Logout, with nothing missing, or has never come. */
        LOGGED_OUT,
        /** The connection ended in any other way, or the latest Logon was refused. */
        DROPPED,
        /** Messages that were asked for do not come, or the cluster does not save them. */
        STUCK,
        /** It can't book until the node is mended and restarted. */
        FAILED;

        public boolean isSound() {
            return this == BOOKING || this == LOGGED_OUT;
        }
    }
}
