package org.shortfall.ledger;

import org.shortfall.model.Input;

/**
 * A saved input that waits for a name to be defined.
 *
 * @param position where the journal has it
 * @param waitsFor such as {@code instrument ACME}
 */
public record Suspended(long position, Input input, String waitsFor) {}
