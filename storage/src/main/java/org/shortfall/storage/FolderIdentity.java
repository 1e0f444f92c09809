package org.shortfall.storage;

/** Whose files a folder holds. */
public record FolderIdentity(String clusterId, int shard, String node) {
    @Override
    public String toString() {
        return "node %s (shard %d) of cluster %s".formatted(node, shard, clusterId);
    }
}
