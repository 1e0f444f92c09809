package org.shortfall.ledger.backoffice.splits;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.shortfall.ledger.core.Versions;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Split;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Smile;

/**
 * A split takes effect at each shard by that shard's own clock and ticks, but an undated input must mean the same shares
 * at all. So the deciding shard carries word of each split that has taken effect ahead of its next input, as the same
 * split made immediate. Another shard then catches up, or knows that it is ahead.
 */
public final class SplitAgreement implements Section {
    private final SplitCalendar calendar;

    /** At the deciding shard, how many of the splits in effect the others have been told of. */
    private int told;

    /** At any other, the splits that were still to come at the deciding shard when it last sent anything. */
    private final List<Split> toComeThere = new ArrayList<>();

    public SplitAgreement(SplitCalendar calendar, Versions versions) {
        this.calendar = calendar;
        versions.onActivation(
                RuleChange.FIRM_WIDE_SPLITS, () -> told = calendar.inEffect().size());
    }

    /** The splits that have taken effect since this was last called. */
    public List<Split> news() {
        List<Split> inEffect = calendar.inEffect();
        List<Split> news = told == inEffect.size()
                ? List.of()
                : inEffect.subList(told, inEffect.size()).stream()
                        .map(SplitAgreement::immediate)
                        .toList();
        told = inEffect.size();
        return news;
    }

    /** An accepted split or its repeat, as the other shards must get it: with the original's time. */
    public Split asCarried(Split accepted) {
        Split original = Objects.requireNonNull(calendar.find(accepted));
        return calendar.isToCome(original) ? withSentNs(original, 0) : immediate(original);
    }

    /** For a withdrawn split or its withdrawal, both: a shard must never get one alone. Otherwise it is empty. */
    public List<Split> pairToCarry(Split accepted) {
        return calendar.withdrawnWith(accepted).stream()
                .map(split -> withSentNs(split, 0))
                .toList();
    }

    /** A child of the deciding shard starts with that shard's splits as they stand. */
    public void forkFrom(int parent) {
        if (parent == FirmOrder.DECIDING_SHARD) {
            toComeThere.addAll(calendar.toCome());
        }
    }

    public void rename(String old, String symbol) {
        UnaryOperator<Split> renamed = split -> split.instrument().equals(old) ? split.of(symbol) : split;
        calendar.replaceAll(renamed);
        toComeThere.replaceAll(renamed);
    }

    void onCarried(Split split) {
        toComeThere.removeIf(split::hasIdentityOf);
        if (!split.isImmediate() && !toComeThere.removeIf(split::withdraws)) {
            toComeThere.add(split);
        }
    }

    /** Stops waiting for word of the splits from before this time, and returns them. */
    List<Split> presumeInEffectBefore(long timeNs) {
        List<Split> past = toComeThere.stream()
                .filter(split -> split.effectiveNs() < timeNs)
                .toList();
        toComeThere.removeAll(past);
        return past;
    }

    boolean mayBeAhead() {
        return !toComeThere.isEmpty();
    }

    /** The stock's splits that have taken effect here, and had not where the present input was decided. */
    List<Split> aheadBy(String stock) {
        return toComeThere.stream()
                .filter(split -> split.instrument().equals(stock))
                .filter(split -> !calendar.isToCome(split))
                .sorted(Comparator.comparingLong(Split::effectiveNs))
                .toList();
    }

    private static Split immediate(Split split) {
        return withSentNs(split, split.effectiveNs());
    }

    private static Split withSentNs(Split split, long sentNs) {
        return split.timed(split.effectiveNs(), sentNs);
    }

    @Override
    public Items freeze() {
        List<Consumer<ByteWriter>> items = new ArrayList<>();
        int count = told;
        if (count > 0) {
            items.add(out -> out.bool(false).varint(count));
        }
        toComeThere.forEach(split -> items.add(out -> out.bool(true).bytes(Smile.encode(split))));
        return Items.of(items, Consumer::accept);
    }

    @Override
    public void restore(ByteReader item) {
        if (item.bool()) {
            toComeThere.add(Smile.decode(item.bytes(), Split.class));
        } else {
            told = (int) item.varint();
        }
    }
}
