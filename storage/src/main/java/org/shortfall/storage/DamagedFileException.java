package org.shortfall.storage;

/** Bytes that were once durable no longer match their checksum, or are missing. */
public final class DamagedFileException extends StorageException {
    public DamagedFileException(String message) {
        super(message);
    }
}
