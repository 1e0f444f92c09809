package org.shortfall.protocol.service;

import java.util.List;
import org.shortfall.model.Input;

/** The oldest of a shard's inputs that are saved, and wait for a name to be defined. */
public record SuspenseList(List<Item> items) {
    /**
     * One waiting input.
     *
     * @param waitsFor such as {@code instrument ACME}
     */
    public record Item(long position, Input input, String waitsFor) {}
}
