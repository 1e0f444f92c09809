package org.shortfall.replica.room;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.names.Names;
import org.shortfall.model.Amendment;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Delivery;
import org.shortfall.model.Input;
import org.shortfall.model.InstrumentsNamed;
import org.shortfall.model.Report;
import org.shortfall.model.Role;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Trade;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Translated;
import org.shortfall.protocol.wire.Wire;

/**
 * How many names of each kind a shard takes. Batches that are on their way to the journal can pass a limit together, and
 * the ledger applies whatever is journaled, so each is set far below what its tables can hold.
 */
record NameLimits(int accounts, int instruments, int books, int sources, BookReserve reserve) {
    /** No input brings more than four names of one kind. */
    private static final int MOST_IN_BATCH = 4 * Math.max(Wire.MAX_POSTINGS, Records.MAX_INPUTS);

    NameLimits(int accounts, int instruments, int books, int sources) {
        this(accounts, instruments, books, sources, new BookReserve(books));
    }

    static NameLimits stated() {
        return new NameLimits(2_000_000, 16_000_000, 4_000_000, 4_000_000);
    }

    /** Gives each row whose new names do not fit, with the reason. What another shard has accepted always does. */
    void findRowsPast(Body body, NameTables known, UnaryOperator<String> senderOf, BiConsumer<Integer, String> found) {
        for (NameSpace space : NameSpace.ALL) {
            Names table = known.of(space);
            if (limitForTrades(space) - table.size() >= MOST_IN_BATCH) {
                continue;
            }
            Set<String> added = new HashSet<>();
            for (int row = 0; row < body.inputCount(); row++) {
                int limit = isOfTrading(body, row) ? limitForTrades(space) : limit(space);
                for (String name : namesIn(body, row, space).toList()) {
                    if (table.id(name) == Names.UNKNOWN
                            && added.add(name)
                            && added.size() > limit - table.size()
                            && !(space == NameSpace.BOOK
                                    && reserve.admits(
                                            sourceOf(body, row, known),
                                            senderOf,
                                            name,
                                            table.size() + added.size() - 1))) {
                        added.remove(name);
                        found.accept(
                                row,
                                String.format(
                                        Locale.ROOT,
                                        "%s %s is past the shard's limit of %,d %s names%s",
                                        space.label(),
                                        name,
                                        limit,
                                        space.label(),
                                        limit < limit(space) ? " for trades and cash: define it first" : ""));
                    }
                }
            }
        }
    }

    private static String sourceOf(Body body, int row, NameTables known) {
        return switch (body) {
            case Translated translated -> sourceOf(translated.postings(), row, known);
            case Postings postings
            when postings.type().isTrades() && postings.ref(NameSpace.SOURCE, row) >= 0 ->
                known.sources().name(postings.ref(NameSpace.SOURCE, row));
            default -> namesIn(body, row, NameSpace.SOURCE).findFirst().orElse("");
        };
    }

    /** No name is ever given back, so a sender of trades must not be able to take all that could still be defined. */
    private int limitForTrades(NameSpace space) {
        return limit(space) - (space == NameSpace.ACCOUNT || space == NameSpace.INSTRUMENT ? limit(space) / 4 : 0);
    }

    private static boolean isOfTrading(Body body, int row) {
        return switch (body) {
            case Postings postings -> postings.type().isTrades();
            case Translated translated -> isOfTrading(translated.postings(), row);
            case Records records -> Role.neededFor(records.inputs().get(row)) != Role.ADMIN;
            default -> false;
        };
    }

    private int limit(NameSpace space) {
        return switch (space) {
            case ACCOUNT -> accounts;
            case INSTRUMENT -> instruments;
            case BOOK -> books;
            case SOURCE -> sources;
        };
    }

    private static Stream<String> namesIn(Body body, int row, NameSpace space) {
        return switch (body) {
            case Postings postings
            when postings.type().spaces().contains(space) && postings.ref(space, row) < 0 ->
                Stream.of(postings.literal(postings.ref(space, row)));
            case Translated translated -> namesIn(translated.postings(), row, space);
            case Records records -> namesIn(records.inputs().get(row), space);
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
