package org.shortfall.protocol.service;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;

/**
 * What brings a copy of a shard's {@link Catalogue} up to a position.
 *
 * @param defined the new and changed definitions, or null if the whole must be read again
 */
public record TermsNews(long position, @Nullable List<Instrument> defined) {}
