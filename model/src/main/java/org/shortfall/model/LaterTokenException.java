package org.shortfall.model;

/** A token or cursor names more shards than its reader knows of. It will do once the reader has the new configuration. */
public final class LaterTokenException extends InvalidInputException {
    LaterTokenException() {
        super("the token is from after the cluster was given more shards, and the new cluster.toml is not here yet");
    }
}
