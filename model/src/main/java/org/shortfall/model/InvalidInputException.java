package org.shortfall.model;

/** Input that is malformed or past a stated limit. The message names the cause and is meant for the user. */
public class InvalidInputException extends IllegalArgumentException {
    public InvalidInputException(String message) {
        super(message);
    }
}
