package org.shortfall.storage;

/** Whose files a folder holds. */
public record FolderIdentity(String clusterId, int shard, String node) {
    /** This text is part of the high-water file's checksum, so it must not depend on the locale. */
    @Override
    public String toString() {
        return "node " + node + " (shard " + shard + ") of cluster " + clusterId;
    }
}
