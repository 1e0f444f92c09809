package org.shortfall.cli.csv;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Input;

/** The kinds of file that can be loaded, and their columns. */
public enum FileKind {
    INSTRUMENTS(
            "instrument kind price",
            "multiplier underlying strike expiry contract_margin long_rate short_rate option_rate move_down move_up"
                    + " liquid_quantity addon_rate currency feed"),
    SCENARIOS("instrument down5 down4 down3 down2 down1 up1 up2 up3 up4 up5", ""),
    ACCOUNTS("account", "method cash"),
    POSITIONS("account instrument quantity", "book"),
    FILLS("source sequence account instrument quantity price", "book time"),
    CASH("source sequence account amount", "currency"),
    PRICES("instrument price", "time");

    private final String required;
    private final String optional;

    FileKind(String required, String optional) {
        this.required = required;
        this.optional = optional;
    }

    List<String> required() {
        return List.of(required.split(" "));
    }

    List<String> optional() {
        return optional.isEmpty() ? List.of() : List.of(optional.split(" "));
    }

    /** The column that a header's cell names, whatever its case and spacing. */
    @Nullable
    String columnNamed(String cell) {
        String simple = Header.simplify(cell);
        return Stream.concat(required().stream(), optional().stream())
                .filter(column -> column.replace("_", "").equals(simple))
                .findFirst()
                .orElse(null);
    }

    String describeColumns() {
        return this + " need the columns " + String.join(", ", required());
    }

    Function<Row, Input> reader() {
        return switch (this) {
            case INSTRUMENTS -> Inputs::instrument;
            case SCENARIOS -> Inputs::scenarios;
            case ACCOUNTS -> Inputs::account;
            case POSITIONS -> Inputs::position;
            case FILLS -> Inputs::fill;
            case CASH -> Inputs::cash;
            case PRICES -> Inputs::tick;
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
