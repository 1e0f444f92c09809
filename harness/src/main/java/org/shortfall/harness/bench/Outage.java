package org.shortfall.harness.bench;

import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.local.NodeProcess;

/** A way to lose a site of a local cluster, and to get it back. */
public enum Outage {
    /** Its nodes are killed, and later started again. Its clients move to another site. */
    KILL,
    /** Its nodes are killed as for {@link #KILL}, but its witnesses run on. */
    REPLICA,
    /** Its links go silent, for its nodes and its clients alike. */
    DARK;

    public void begin(LocalCluster cluster, String site) {
        switch (this) {
            case KILL -> cluster.killSite(site);
            case REPLICA ->
                cluster.nodes().stream()
                        .filter(process -> process.voter().site().equals(site))
                        .forEach(NodeProcess::kill);
            case DARK -> cluster.wan().darken(site);
        }
    }

    public void end(LocalCluster cluster, String site) {
        switch (this) {
            case KILL, REPLICA -> cluster.startSite(site);
            case DARK -> cluster.wan().restore(site);
        }
    }
}
