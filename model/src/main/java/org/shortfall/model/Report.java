package org.shortfall.model;

/** A trade, or a bust or correction of one. */
public sealed interface Report extends Input.ForAccount permits Trade, Amendment {
    ReportId id();
}
