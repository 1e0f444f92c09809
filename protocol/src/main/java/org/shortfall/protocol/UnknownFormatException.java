package org.shortfall.protocol;

import org.shortfall.model.InvalidInputException;

/** Bytes that this release can't have written, but a later one may have: an unknown code, kind, field or constant. */
public final class UnknownFormatException extends InvalidInputException {
    public UnknownFormatException(String message) {
        super(message);
    }
}
