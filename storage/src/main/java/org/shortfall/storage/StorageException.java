package org.shortfall.storage;

/** A folder or file can't be used. The message names the cause and is meant for the operator. Never retry it. */
public class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, Throwable cause) {
        super(message, cause);
    }
}
