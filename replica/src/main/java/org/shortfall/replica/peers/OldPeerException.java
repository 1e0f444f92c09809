package org.shortfall.replica.peers;

import org.shortfall.model.Version;

/** Stops a node that has found another one running a release from before {@link Version#OLDEST_PEER}. */
public final class OldPeerException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public OldPeerException(String node, long version) {
        super(("%s follows version %d of the rules, and this release works only with nodes of version %d or later."
                        + " Stop every node of the cluster, replace them all, and start each one once with --upgrade."
                        + " See docs/upgrading.md")
                .formatted(node, version, Version.OLDEST_PEER.number()));
    }
}
