package org.shortfall.model;

/**
 * The row that once defined an instrument whose name has since passed to another, or to its buyer. The deciding shard has no use for
 * it, but carries it, since a recovered shard that has lost the instrument can get it back in no other way. Only that shard sends it.
 */
public record SupersededDefinition(InstrumentChange row) implements Input.ForEveryShard {}
