package org.shortfall.ledger.backoffice.splits;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.definitions.SpanFlags;
import org.shortfall.ledger.backoffice.definitions.TermColumn;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * The corporate actions whose terms each option or stock future still lacks. Its holders are flagged until it lacks none. So is whoever has
 * traded it since, as the cash of a closing trade or a delivery outlasts the holding.
 */
public final class OwedTerms implements Section {
    /** In place of the time of an action that has none. Any adjustment answers it that answers no other. */
    static final long UNDATED = 0;

    /** The same for a doubt that no action is behind, such as one of a symbol. Any adjustment answers it. */
    static final long NO_ACTION = -1;

    public static final Phrase UNTYPED_DIVIDEND = Phrase.of(Wording.AFTER_UNTYPED_DIVIDEND);

    private static final Reason.Cause CAUSE = Reason.Cause.UNADJUSTED_OPTION;

    private static final class Owed {
        final NavigableMap<Long, StoredReason> byActionNs = new TreeMap<>();
        final Map<Integer, StoredReason> byTrader = new TreeMap<>();
    }

    private final Sections state;
    private final Map<Integer, Owed> byOption = new TreeMap<>();

    public OwedTerms(Sections state) {
        this.state = state;
        state.versions.onActivation(RuleChange.TERMS_FOR_EACH_ACTION, this::takeOverDoubts);
    }

    /** An earlier version did not keep the action behind a doubt. */
    private void takeOverDoubts() {
        state.instruments.forEachListed(id -> {
            if (state.doubts.isOnInstrument(id, CAUSE)
                    && !state.doubts.onInstruments.has(id, CAUSE, Wording.CONTRADICTS_SYMBOL)) {
                open(id).byActionNs.put(UNDATED, reason(id, Phrase.NONE));
            }
        });
    }

    public boolean has(int option) {
        return !byOption.isEmpty() && byOption.containsKey(option);
    }

    /** The times of the option's actions that have one. */
    NavigableSet<Long> actionsNs(int option) {
        Owed owed = byOption.get(option);
        return owed == null
                ? Collections.emptyNavigableSet()
                : owed.byActionNs.navigableKeySet().tailSet(UNDATED, false);
    }

    void add(BitSet options, long actionNs, Phrase action) {
        options.stream().forEach(option -> {
            // A dividend that may yet prove regular must not replace another action of the same time.
            open(option)
                    .byActionNs
                    .merge(
                            actionNs,
                            reason(option, action),
                            (old, added) -> action.equals(UNTYPED_DIVIDEND) ? old : added);
            if (!state.adjustments.isSettled(option)) {
                state.doubts.raiseOnInstrument(option, CAUSE, action);
            }
        });
        if (actionNs > UNDATED) {
            state.recentFills
                    .since(actionNs, options)
                    .forEach(trade -> traded(trade.account(), trade.instrument(), trade.timeNs()));
            // Their trades may be too old to have been kept.
            options.stream()
                    .forEach(option -> state.delivered
                            .since(option, actionNs)
                            .forEach(booked -> traded(booked.account(), option, booked.timeNs())));
        }
    }

    private Owed open(int option) {
        state.instruments.cleared.revoke(option);
        return byOption.computeIfAbsent(option, _ -> new Owed());
    }

    private StoredReason reason(int option, Phrase detail) {
        return StoredReason.of(CAUSE)
                .withInstrument(state.names.instruments().name(option))
                .withDetail(detail);
    }

    /** Follows each trade that is booked. */
    public void traded(int account, int option, long timeNs) {
        Owed owed = byOption.isEmpty() ? null : byOption.get(option);
        if (owed == null || timeNs < owed.byActionNs.firstKey() || owed.byTrader.containsKey(account)) {
            return;
        }
        StoredReason reason = reason(
                        option,
                        state.adjustments.isSettled(option) ? Phrase.of(Wording.SETTLED_UNADJUSTED) : Phrase.NONE)
                .withInput(
                        Phrase.of(Wording.TRADE_AT, state.names.instruments().name(option), Times.toInstant(timeNs)));
        owed.byTrader.put(account, reason);
        state.doubts.raise(account, reason);
    }

    /** An adjustment has taken effect. It gives the terms of one action, which is the latest up to its time. */
    void stated(int option, long effectiveNs) {
        new SpanFlags(state)
                .noteAction(state.instruments.get(option).underlying(), TermColumn.ADJUSTING_ACTION, effectiveNs);
        Owed owed = byOption.get(option);
        if (owed != null) {
            Long actionNs = actionsNs(option).floor(effectiveNs);
            if (actionNs != null) {
                state.gapsInTerms.add(option, actionsNs(option).first(), effectiveNs);
            }
            owed.byActionNs.remove(actionNs == null ? UNDATED : actionNs);
            owed.byActionNs.remove(NO_ACTION);
        }
        flagWhatIsLeft(option, owed);
    }

    /** The dividend of this time, which stated no type, calls for no new terms after all. */
    public void withdrawUntyped(int option, long actionNs) {
        Owed owed = byOption.get(option);
        StoredReason reason = owed == null ? null : owed.byActionNs.get(actionNs);
        if (owed != null && reason != null && reason.detail().equals(UNTYPED_DIVIDEND)) {
            owed.byActionNs.remove(actionNs);
            flagWhatIsLeft(option, owed);
        }
    }

    private void flagWhatIsLeft(int option, @Nullable Owed owed) {
        if (owed == null || owed.byActionNs.isEmpty()) {
            end(option);
        } else {
            state.doubts.raiseOnInstrument(
                    option, CAUSE, owed.byActionNs.firstEntry().getValue().detail());
        }
    }

    /** An operator confirms the name that a flag gives, and the old one may be another contract's now. */
    void renamed(int option) {
        Owed owed = byOption.get(option);
        if (owed == null) {
            return;
        }
        String name = state.names.instruments().name(option);
        owed.byTrader.forEach((account, reason) -> {
            if (state.doubts.end(account, CAUSE, reason.input())) {
                state.doubts.raise(account, reason.withInstrument(name));
            }
        });
    }

    /** The option's terms stand as they are. */
    public void end(int option) {
        state.doubts.endOnInstrument(option, CAUSE);
        Owed owed = byOption.remove(option);
        if (owed != null) {
            owed.byTrader.forEach(this::endFlag);
        }
    }

    private void endFlag(int account, StoredReason reason) {
        state.doubts.end(account, CAUSE, reason.input());
    }

    /** The two had the same terms, so the survivor's doubt stands for both. */
    public void merged(int from, int into) {
        Owed gone = byOption.remove(from);
        Owed kept = byOption.get(into);
        if (gone != null) {
            gone.byTrader.forEach((account, reason) -> {
                if (kept == null || kept.byTrader.putIfAbsent(account, reason) != null) {
                    endFlag(account, reason);
                }
            });
        }
    }

    @Override
    public Items freeze() {
        List<Consumer<ByteWriter>> items = new ArrayList<>();
        byOption.forEach((option, owed) -> {
            owed.byActionNs.forEach((actionNs, reason) -> items.add(
                    out -> reason.writeTo(out.varint(option).bool(true).i64(actionNs))));
            owed.byTrader.forEach((account, reason) -> items.add(
                    out -> reason.writeTo(out.varint(option).bool(false).varint(account))));
        });
        return Items.of(items, Consumer::accept);
    }

    @Override
    public void restore(ByteReader item) {
        Owed owed = open((int) item.varint());
        if (item.bool()) {
            owed.byActionNs.put(item.i64(), StoredReason.read(item));
        } else {
            owed.byTrader.put((int) item.varint(), StoredReason.read(item));
        }
    }
}
