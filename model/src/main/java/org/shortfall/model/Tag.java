package org.shortfall.model;

/** Names the journal prefix that a value was computed from: its count of inputs, and of price epochs among them. */
public record Tag(int shard, long position, long epoch) {}
