package org.shortfall.replica.room;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.names.Names;
import org.shortfall.model.Amendment;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Delivery;
import org.shortfall.model.Input;
import org.shortfall.model.InstrumentsNamed;
import org.shortfall.model.Report;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Trade;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Translated;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.wire.Wire;

/**
 * How many names of each kind a shard takes. Batches that are on their way to the journal can pass a limit together, and
 * the ledger applies whatever is journaled, so each is set far below what its tables can hold.
 */
record NameLimits(int accounts, int instruments, int books, int sources) {
    static final NameLimits STATED = new NameLimits(2_000_000, 16_000_000, 4_000_000, 4_000_000);

    /** No input brings more than four names of one kind. */
    private static final int MOST_IN_BATCH = 4 * Math.max(Wire.MAX_POSTINGS, Records.MAX_INPUTS);

    /** Null if the body's new names fit. What another shard has accepted always does. */
    @Nullable
    Failure refusalOf(Body body, NameTables known) {
        for (NameSpace space : NameSpace.ALL) {
            Names table = known.of(space);
            int room = limit(space) - table.size();
            if (room >= MOST_IN_BATCH) {
                continue;
            }
            Set<String> added = new HashSet<>();
            for (String name : namesIn(body, space).toList()) {
                if (table.id(name) == Names.UNKNOWN && added.add(name) && added.size() > room) {
                    return Failure.invalid(String.format(
                            Locale.ROOT,
                            "%s %s is past the shard's limit of %,d %s names",
                            space.label(),
                            name,
                            limit(space),
                            space.label()));
                }
            }
        }
        return null;
    }

    private int limit(NameSpace space) {
        return switch (space) {
            case ACCOUNT -> accounts;
            case INSTRUMENT -> instruments;
            case BOOK -> books;
            case SOURCE -> sources;
        };
    }

    private static Stream<String> namesIn(Body body, NameSpace space) {
        return switch (body) {
            case Postings postings
            when postings.type().spaces().contains(space) ->
                IntStream.range(0, postings.size())
                        .map(row -> postings.ref(space, row))
                        .filter(ref -> ref < 0)
                        .mapToObj(postings::literal);
            case Translated translated -> namesIn(translated.postings(), space);
            case Records records -> records.inputs().stream().flatMap(input -> namesIn(input, space));
            default -> Stream.empty();
        };
    }

    private static Stream<String> namesIn(Input input, NameSpace space) {
        Stream<String> own = switch (space) {
            case ACCOUNT -> input instanceof Input.ForAccount owned ? Stream.of(owned.account()) : Stream.of();
            case INSTRUMENT -> InstrumentsNamed.by(input);
            case BOOK -> booksIn(input);
            case SOURCE -> sourcesIn(input);
        };
        return input instanceof Amendment.OfFill amendment ? Stream.concat(own, namesIn(amendment.fill(), space)) : own;
    }

    private static Stream<String> booksIn(Input input) {
        return switch (input) {
            case Trade trade -> Stream.of(trade.book());
            case Delivery delivery -> Stream.of(delivery.book());
            default -> Stream.of();
        };
    }

    private static Stream<String> sourcesIn(Input input) {
        return switch (input) {
            case Report report -> Stream.of(report.id().source());
            case CashMovement cash -> Stream.of(cash.source());
            case Delivery delivery -> Stream.of(delivery.source());
            case SettledRange range -> Stream.of(range.source());
            case CloseSource close -> Stream.of(close.source());
            default -> Stream.of();
        };
    }
}
