package org.shortfall.protocol.service;

/** The instruments in one range of a shard's ids, which may be none. */
public record CataloguePart(Catalogue catalogue, boolean isLast) {
    public static final int IDS = 10_000;
}
