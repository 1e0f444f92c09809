package org.shortfall.consensus;

import java.util.List;

/**
 * What the witnesses gave of the committed entries after an index.
 *
 * @param areGone there are none because every witness that runs has dropped them, so it is no use to ask again
 */
public record WitnessedEntries(List<Entry> entries, boolean areGone) {}
