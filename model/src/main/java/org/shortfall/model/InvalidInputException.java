package org.shortfall.model;

/** Input that is malformed or past a stated limit. The message names the cause and is meant for the user. */
public class InvalidInputException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    public InvalidInputException(String message) {
        super(message);
    }
}
