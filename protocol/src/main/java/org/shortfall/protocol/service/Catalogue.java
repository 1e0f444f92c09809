package org.shortfall.protocol.service;

import java.util.List;
import org.shortfall.model.Instrument;

/** A shard's instruments. */
public record Catalogue(List<Instrument> instruments) {}
