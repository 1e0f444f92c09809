package org.shortfall.ledger.backoffice.definitions;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.LongRows;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Reason.Cause;
import org.shortfall.model.RuleChange;
import org.shortfall.model.TermsDoubt;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Records;

/**
 * When two names turn out to be one instrument, one name's terms stand. This flags the holders for each term that the other
 * name had stated otherwise and no earlier, until that term is stated again.
 */
public final class MergedTerms implements Section {
    /** By instrument, a mask of the columns in doubt. It counts only while the doubt is open. */
    private final LongRows doubted = new LongRows(1);

    private final Sections state;

    /** These are null between inputs. */
    private @Nullable TermsDoubt news;

    private @Nullable Input passedPrice;

    public MergedTerms(Sections state) {
        this.state = state;
    }

    /** Whether two defined instruments differ in more than their prices. */
    boolean differ(int one, int other) {
        return !differences(one, other).isEmpty();
    }

    private Set<TermColumn> differences(int one, int other) {
        Set<TermColumn> columns =
                new Restatements(state).differences(state.instruments.given(one), state.instruments.given(other));
        columns.remove(TermColumn.PRICE);
        if (state.versions.has(RuleChange.WHOLE_JOINS)) {
            columns.remove(TermColumn.GOOD_UNTIL);
        }
        return columns;
    }

    /** Comes just before one defined instrument is merged into another, whose terms stand. */
    void merge(int from, int into) {
        if (!state.propagation.isTaking()) {
            if (state.versions.has(RuleChange.WHOLE_JOINS)) {
                passLaterPrice(from, into);
            }
            doubtLostTerms(from, into);
        }
    }

    /** The same for an adjusted contract, whose mark the adjustment has converted. */
    void mergeAdjusted(int from, int into) {
        if (!state.propagation.isTaking()) {
            doubtLostTerms(from, into);
        }
    }

    /** An opening price and its {@code good_until} are one value, of which the later statement stands. */
    private void passLaterPrice(int from, int into) {
        TermTimes times = state.latestTerms.ofInstruments;
        long statedNs = times.timeNs(from, TermColumn.PRICE);
        Conversion split = state.adjustments.of(into).latestConversion();
        if (statedNs > times.timeNs(into, TermColumn.PRICE)
                && state.instruments.given(from).price() != 0
                && !state.adjustments.has(from)
                && (split == null || split.effectiveNs() <= statedNs)) {
            Set<TermColumn> columns = EnumSet.of(TermColumn.PRICE, TermColumn.GOOD_UNTIL);
            Instrument terms = state.instruments
                    .given(from)
                    .named(state.names.instruments().name(into));
            InstrumentChange row =
                    TermColumn.only(columns, InstrumentChange.of(terms)).statedAt(statedNs);
            LatestTerms.Taken taken = state.latestTerms.take(
                    row,
                    Records.UNSTAMPED,
                    rest -> new Definitions(state, state.met::add).change((InstrumentChange) rest));
            passedPrice = taken.verdict().holds() ? taken.input() : null;
        }
    }

    private void doubtLostTerms(int from, int into) {
        TermTimes times = state.latestTerms.ofInstruments;
        InstrumentChange lost = InstrumentChange.of(state.instruments.given(from));
        Set<TermColumn> differing = differences(from, into);
        Set<TermColumn> unclear = columnsInDoubt(from);
        for (TermColumn column : TermColumn.ofInstruments()) {
            long lostNs = times.timeNs(from, column);
            boolean isContested = differing.contains(column);
            if (lostNs != TermTimes.NEVER && lostNs >= times.timeNs(into, column) && column.cellOf(lost) != null) {
                // The row that stated the lost value must apply if it is loaded again.
                times.set(into, Set.of(column), isContested || column == TermColumn.PRICE ? lostNs - 1 : lostNs);
                if (isContested) {
                    unclear.add(column);
                }
            }
        }
        if (!unclear.isEmpty()) {
            InstrumentNames names = state.names.instruments();
            String detail = "%s had another %s, and now has that of %s"
                    .formatted(names.name(from), TermColumn.labels(unclear), names.name(into));
            unclear.addAll(columnsInDoubt(into));
            setColumnsInDoubt(into, unclear);
            decide(into, detail, unclear::contains);
        }
    }

    /** Follows a dated statement of these columns that is later than their last. */
    void restated(int id, Set<TermColumn> columns) {
        if (doubted.get(id, 0) == 0) {
            return;
        }
        Set<TermColumn> left = columnsInDoubt(id);
        if (left.removeAll(columns) && left.isEmpty()) {
            decide(id, "", left::contains);
        }
        setColumnsInDoubt(id, left);
    }

    public void setColumnsInDoubt(int id, Set<TermColumn> columns) {
        doubted.set(id, 0, TermColumn.maskOf(columns));
    }

    private Set<TermColumn> columnsInDoubt(int id) {
        return TermColumn.in(isOpen(id) ? doubted.get(id, 0) : 0);
    }

    public boolean isOpen(int id) {
        return state.prices.oldClassTerms.hasOwnDoubt(id);
    }

    /** Any member can state the group and offset of its class, and leveraged funds move with the one that it is named for. */
    private boolean bearsOnClass(int id, Predicate<TermColumn> isDoubted) {
        Instrument terms = state.instruments.given(id);
        return Stream.of(TermColumn.GROUP, TermColumn.OFFSET).anyMatch(isDoubted)
                || (isDoubted.test(TermColumn.CLASS) && terms.risk().group() != null)
                || (Stream.of(TermColumn.MOVE_DOWN, TermColumn.MOVE_UP, TermColumn.LEVERAGE)
                                .anyMatch(isDoubted)
                        && state.instruments.get(id).terms().namedClass(id) == id);
    }

    /** Opens the doubt here and in every other shard, or ends it if the detail is empty. */
    public void decide(int id, String detail, Predicate<TermColumn> isDoubted) {
        news = new TermsDoubt(
                state.names.instruments().name(id), detail, !detail.isEmpty() && bearsOnClass(id, isDoubted));
        take(news);
    }

    public Verdict take(TermsDoubt doubt) {
        int id = state.instruments.listedId(doubt.instrument());
        if (doubt.detail().isEmpty()) {
            state.doubts.endOnInstrument(id, Cause.OLD_TERMS);
        } else {
            Phrase detail = Phrase.value(doubt.detail());
            state.doubts.raiseOnInstrument(
                    id, Cause.OLD_TERMS, doubt.bearsOnClass() ? Phrase.of(Wording.BEARS_ON_CLASS, detail) : detail);
            state.prices.oldClassTerms.doubtChanged(id);
        }
        return Verdict.SAVED;
    }

    /** What the other shards must hear of the input that has just been taken. */
    public List<Input> takeNews() {
        if (news == null && passedPrice == null) {
            return List.of();
        }
        List<Input> taken = Stream.<Input>concat(Stream.ofNullable(passedPrice), Stream.ofNullable(news))
                .toList();
        passedPrice = null;
        news = null;
        return taken;
    }

    @Override
    public Items freeze() {
        return doubted.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        var _ = doubted.restore(item);
    }
}
