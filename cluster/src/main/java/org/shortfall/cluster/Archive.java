package org.shortfall.cluster;

/**
 * Where journal segments and snapshots are kept once a node no longer needs them.
 *
 * @param folder each node uses the subfolder with its own name
 * @param retentionDays 0 keeps them for ever
 */
public record Archive(String folder, int retentionDays) {
    public Archive {
        Checks.require(folder != null && !folder.isBlank(), "the archive needs a folder");
        Checks.require(retentionDays >= 0, "the archive's retention_days is negative");
    }
}
