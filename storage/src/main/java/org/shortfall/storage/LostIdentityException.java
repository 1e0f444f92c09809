package org.shortfall.storage;

/** A data folder's identity file is damaged or gone, so nothing in the folder can be trusted to be this node's. */
public final class LostIdentityException extends StorageException {
    private static final long serialVersionUID = 1L;

    LostIdentityException(String message) {
        super(message);
    }
}
