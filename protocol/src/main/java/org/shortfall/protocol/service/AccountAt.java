package org.shortfall.protocol.service;

/** An account, and a position of its shard. */
public record AccountAt(String account, long position) {}
