package org.shortfall.cli.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.UUID;
import org.agrona.collections.Long2LongCounterMap;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.rows.Layout;
import org.shortfall.model.rows.RowKind;

/**
 * Numbers the rows of a file that has no ids, by their content and their rank among equal rows. It serves one pass over a whole file.
 * Clusters keep these numbers, so any change to the formula would book every file that is loaded again a second time.
 *
 * <p>The content leaves out what a later export may spell otherwise: the instrument, the book, the seconds and the zone. Two different
 * rows that get one number for that reason are a conflict, which is flagged, while one row with two numbers would count twice unnoticed.
 */
public final class DerivedIds {
    public static final String COLUMN = "sequence";

    private static final Set<Layout> KINDS = Set.of(RowKind.FILLS, RowKind.CASH);

    private final Long2LongCounterMap ranks = new Long2LongCounterMap(0);

    public static boolean suit(Layout kind) {
        return KINDS.contains(kind);
    }

    Input identify(Input input, Row row) {
        return switch (input) {
            case Fill fill ->
                new Fill(
                        fill.source(),
                        next(
                                row,
                                fill.account(),
                                fill.exactQuantity().toBigDecimal(),
                                "at " + plain(Decimals.toBigDecimal(fill.price()))),
                        fill.account(),
                        fill.book(),
                        fill.instrument(),
                        fill.exactQuantity(),
                        fill.price(),
                        fill.timeNs());
            case CashMovement cash ->
                new CashMovement(
                        cash.source(),
                        next(row, cash.account(), cash.amount(), "in " + cash.currency()),
                        cash.account(),
                        cash.amount(),
                        cash.currency(),
                        cash.timeNs(),
                        cash.purpose());
            default -> throw new IllegalArgumentException("No id is derived for " + input);
        };
    }

    private long next(Row row, String account, BigDecimal figure, String terms) {
        String content = String.join("\n", account, plain(figure), terms, minuteOf(row));
        // The ranks of equal rows are consecutive numbers, and the shift leaves room for them below the limit.
        long first = hash(content) >>> 2;
        return first + ranks.getAndIncrement(first);
    }

    private static String minuteOf(Row row) {
        Written written = RowTime.of(row).written();
        if (written == null) {
            return "";
        }
        return written.day()
                + (written.time() == null ? "" : " " + written.time().truncatedTo(ChronoUnit.MINUTES));
    }

    private static String plain(BigDecimal figure) {
        return figure.stripTrailingZeros().toPlainString();
    }

    /** A name-based UUID is specified by RFC 4122, so every JDK gives the same bits. */
    private static long hash(String content) {
        UUID id = UUID.nameUUIDFromBytes(content.getBytes(UTF_8));
        return id.getMostSignificantBits() ^ id.getLeastSignificantBits();
    }
}
