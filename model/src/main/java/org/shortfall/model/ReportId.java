package org.shortfall.model;

/** The identity of a trade, or of a bust or correction of one. */
public sealed interface ReportId permits NumberedId, ExecutionId {
    String source();
}
