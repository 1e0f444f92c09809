package org.shortfall.storage;

import java.nio.file.NoSuchFileException;

/** A folder or file can't be used. The message names the cause and is meant for the operator. Never retry it. */
public class StorageException extends RuntimeException {
    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, Throwable cause) {
        super(message, cause);
    }

    /** A reader of a running node's folder meets this when the node drops a file that it had listed. */
    public boolean isMissingFile() {
        return getCause() instanceof NoSuchFileException;
    }
}
