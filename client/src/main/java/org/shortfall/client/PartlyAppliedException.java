package org.shortfall.client;

import org.shortfall.model.InvalidInputException;

/** A statement turned out to be unusable only after some of its cut-offs or breaks had been saved. */
public final class PartlyAppliedException extends InvalidInputException {
    PartlyAppliedException(RuntimeException cause) {
        super(cause.getMessage() + ". The statement is partly applied: put that right, and apply it again");
    }
}
