package org.shortfall.cli.csv;

import java.time.DateTimeException;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.naming.Description;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.Maturity;

/** Reads the columns that describe a row's instrument: a contract may be given as its root and its terms. */
record ContractColumns(Row row, Directory directory) {
    private static final DateTimeFormatter MONTH = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("[uuuu-MM][uuuuMM][MM/uuuu][MMM uuuu][MMM-uuuu][MMMuu][MMM-uu][MMM uu]")
            .toFormatter(Locale.ENGLISH);

    String instrument(boolean hasMonthlyOptions) {
        String name = row.name("instrument");
        long strike = row.states("strike") ? row.price("strike") : 0;
        Description stated = new Description(name, name, kinds(), maturity(), strike);
        String found = (hasMonthlyOptions ? stated.withMonthlyOptions() : stated).identify(directory);
        if (row.states("multiplier") && row.count("multiplier").signum() != 0) {
            requireMultiplier(directory.find(found));
        }
        return found;
    }

    /** Those that the row's instrument may be of. */
    Set<Kind> kinds() {
        return Description.both(securityType(), putOrCall());
    }

    private void requireMultiplier(@Nullable Instrument defined) {
        if (defined != null && !defined.exactMultiplier().equals(row.multiplier("multiplier"))) {
            throw new InvalidInputException("multiplier %s is not that of %s, %s"
                    .formatted(row.name("multiplier"), defined.instrument(), defined.exactMultiplier()));
        }
    }

    /** A word that is not known here may be a warrant or a swap, under the symbol of its stock. */
    private Set<Kind> securityType() {
        return switch (word("security_type")) {
            case "stk", "stock", "stocks", "cs", "common", "commonstock", "etf", "adr", "reit" -> Set.of(Kind.STOCK);
            case "bond", "bonds", "corp", "bill" -> Set.of(Kind.BOND);
            case "fut", "future", "futures" -> Set.of(Kind.FUTURE);
            case "opt",
                    "option",
                    "options",
                    "fop",
                    "oof",
                    "equityoption",
                    "indexoption",
                    "futureoption",
                    "futuresoption",
                    "optionsonfutures",
                    "equityandindexoptions" -> Description.OPTIONS;
            case "call" -> Set.of(Kind.CALL);
            case "put" -> Set.of(Kind.PUT);
            case "", "eq", "equity", "equities", "fund", "mutualfund", "fixedincome", "treasury", "index", "fx" ->
                Description.ANY;
            default ->
                throw new InvalidInputException(
                        "security type '%s' is not stock, bond, future or option. If the row's symbol names just that security, give --ignore-column for its type"
                                .formatted(row.name("security_type")));
        };
    }

    private Set<Kind> putOrCall() {
        return switch (word("put_call")) {
            case "" -> Description.ANY;
            case "c", "call", "calls" -> Set.of(Kind.CALL);
            case "p", "put", "puts" -> Set.of(Kind.PUT);
            case "f", "fut", "future" -> Set.of(Kind.FUTURE);
            default -> throw new InvalidInputException("put_call '" + row.name("put_call") + "' is not put or call");
        };
    }

    private @Nullable Maturity maturity() {
        if (!row.states("expiry")) {
            return null;
        }
        try {
            return new Maturity(YearMonth.parse(row.name("expiry"), MONTH), null);
        } catch (DateTimeException notAMonth) {
            return Maturity.on(Objects.requireNonNull(row.dateOrNull("expiry")));
        }
    }

    private String word(String column) {
        return row.states(column) ? Columns.simplify(row.name(column)) : "";
    }
}
