package org.shortfall.cluster;

import java.util.Locale;
import org.shortfall.model.Account;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Input;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Tick;

/** What an API token may be allowed to do. */
public enum Role {
    READ,
    FILLS,
    PRICES,
    ADMIN;

    /** The role that may send an input. The admin role may send any. */
    public static Role neededFor(Input input) {
        return switch (input) {
            case Account _ -> Role.ADMIN;
            case Input.ForAccount _, SettledRange _, CloseSource _ -> Role.FILLS;
            case Tick _ -> Role.PRICES;
            default -> Role.ADMIN;
        };
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
