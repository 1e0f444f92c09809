package org.shortfall.node.session;

import java.util.Locale;

/** What an API token may be allowed to do. */
public enum Role {
    READ,
    FILLS,
    PRICES,
    ADMIN;

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
