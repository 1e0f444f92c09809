package org.shortfall.ledger.backoffice.statements;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Amended;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Accrual;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * For each account, the times between its trades and their busts or corrections. A custodian may have paid a dividend that went ex in
 * such a span. They are kept apart from the postings, so that no amount of other activity pushes them out.
 */
public final class AmendedSpans {
    /** An account's older spans are merged into one, which stands for every instrument. */
    private static final int MOST_APART = 64;

    private static final int ANY_INSTRUMENT = -1;

    record Span(int instrument, long tradedNs, long amendedNs) {
        Span joined(Span other) {
            return new Span(ANY_INSTRUMENT, Math.min(tradedNs, other.tradedNs), Math.max(amendedNs, other.amendedNs));
        }
    }

    /** Each account's, oldest first. */
    private final ByAccount<List<Span>> spans = new ByAccount<>(AmendedSpans::write, AmendedSpans::read);

    private final Sections state;

    AmendedSpans(Sections state) {
        this.state = state;
    }

    public Section section() {
        return spans;
    }

    void add(Amended amended) {
        if (!state.versions.has(RuleChange.EVERY_AMENDMENT_COUNTS_FOR_CASH)) {
            return;
        }
        List<Span> all = new ArrayList<>(of(amended.account()));
        all.removeIf(span -> span.amendedNs < amended.timeNs() - state.dividends.keptNs());
        all.add(new Span(amended.trade().instrument(), amended.trade().timeNs(), amended.timeNs()));
        if (all.size() > MOST_APART) {
            Span oldest = all.removeFirst();
            all.set(0, all.getFirst().joined(oldest));
        }
        spans.put(amended.account(), List.copyOf(all));
    }

    /** The dividends that went ex in one of the account's spans. */
    Stream<Accrual> dividendsIn(int account) {
        return of(account).stream()
                .filter(span -> state.dividends.anyPaidAfter(span.tradedNs))
                .flatMap(span -> span.instrument == ANY_INSTRUMENT
                        ? state.dividends.wentExBetween(span.tradedNs, span.amendedNs)
                        : dividendsIn(span.instrument, span.tradedNs, span.amendedNs));
    }

    /** Those of an instrument, or of the stock that it has been merged into. */
    Stream<Accrual> dividendsIn(int instrument, long tradedNs, long amendedNs) {
        return Stream.of(instrument, state.names.instruments().survivor(instrument))
                .flatMap(payer ->
                        state.dividends.paid(payer).stream().map(dividend -> new Accrual(dividend.exTimeNs(), payer)))
                .filter(dividend -> tradedNs < dividend.exTimeNs() && dividend.exTimeNs() <= amendedNs);
    }

    private List<Span> of(int account) {
        return Objects.requireNonNullElse(spans.get(account), List.of());
    }

    private static void write(List<Span> all, ByteWriter out) {
        out.varint(all.size());
        all.forEach(span -> out.signed(span.instrument).i64(span.tradedNs).i64(span.amendedNs));
    }

    private static List<Span> read(ByteReader in) {
        return Stream.generate(() -> new Span((int) in.signed(), in.i64(), in.i64()))
                .limit(in.varint())
                .toList();
    }
}
