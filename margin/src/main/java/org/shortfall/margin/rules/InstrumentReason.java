package org.shortfall.margin.rules;

import org.shortfall.model.Reason;

/** A doubt on the instrument with this id. */
public record InstrumentReason(int instrument, Reason reason) {}
