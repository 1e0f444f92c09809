package org.shortfall.cluster;

/**
 * Where journal segments and snapshots are kept once a node no longer needs them.
 *
 * @param folder each node uses the subfolder with its own name
 */
public record Archive(String folder) {
    public Archive {
        Checks.require(folder != null && !folder.isBlank(), "the archive needs a folder");
    }
}
