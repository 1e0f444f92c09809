package org.shortfall.audit;

/** The files don't show a position as committed. Those of a running node may do so a moment later. */
public final class NotRecordedException extends RuntimeException {
    NotRecordedException(String message) {
        super(message);
    }
}
