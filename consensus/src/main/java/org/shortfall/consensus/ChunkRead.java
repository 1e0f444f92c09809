package org.shortfall.consensus;

/** A piece of a local snapshot file that a peer has asked for. */
public record ChunkRead(int peer, Snapshot snapshot, long offset, int length) {}
