package org.shortfall.ledger.core;

import org.shortfall.ledger.identity.Lookup;
import org.shortfall.ledger.identity.StatedTime;
import org.shortfall.model.Input;
import org.shortfall.protocol.Original;

/**
 * An input that changed nothing, because its original is in the fill index.
 *
 * @param fingerprint of the content that the input gives the number
 * @param ifNotIndexed what it means if a whole index lacks the number
 */
public record Question(
        Input input, Lookup lookup, long fingerprint, StatedTime stated, Original.Missing ifNotIndexed) {}
