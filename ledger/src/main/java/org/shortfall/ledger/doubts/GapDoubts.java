package org.shortfall.ledger.doubts;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.margin.engine.SharedDoubts;
import org.shortfall.model.Reason;
import org.shortfall.protocol.ByteReader;

/**
 * One doubt for each gap in a source's reports, with the set of accounts that it flags. A gap opens just as a site goes
 * dark, when the shard has no time to file a doubt for each of a venue's accounts. A gap in what the shard itself has stored is
 * kept here too. It has no source, and each account leaves it when its {@link Evidence} arrives.
 */
public final class GapDoubts implements Section {
    /**
     * A gap and the accounts that it flags.
     *
     * @param dismissed the accounts that an operator has cleared, which a later trade does not flag again
     * @param evidence null for a gap in a source's reports
     */
    public record Open(
            String source,
            StoredReason stored,
            Reason reason,
            long position,
            BitSet accounts,
            BitSet dismissed,
            @Nullable Evidence evidence) {
        public boolean isOfSource() {
            return evidence == null;
        }

        private boolean isMetBy(Evidence.Kind kind, long timeNs) {
            return evidence != null && evidence.isMetBy(kind, timeNs);
        }
    }

    private final Map<StoredReason, Open> open = new TreeMap<>();

    /** Accounts that no open gap can be new to, which spares their executions a look at each gap. */
    private final BitSet inEveryGap = new BitSet();

    private boolean hasChanged;

    /** What the books must hear, or null if nothing has changed since the last call. */
    public @Nullable BookEffect takeChanges() {
        if (!hasChanged) {
            return null;
        }
        hasChanged = false;
        return new BookEffect.OpenGaps(new SharedDoubts(open.values().stream()
                .map(gap -> new SharedDoubts.Doubt(gap.reason, (BitSet) gap.accounts.clone()))
                .toList()));
    }

    public Collection<Open> all() {
        return Collections.unmodifiableCollection(open.values());
    }

    public boolean isEmpty() {
        return open.isEmpty();
    }

    public @Nullable Open find(StoredReason reason) {
        return open.get(reason);
    }

    public List<Reason> reasons(int account) {
        List<Reason> reasons = new ArrayList<>(1);
        for (Open gap : open.values()) {
            if (gap.accounts.get(account) && reasons.size() < Reason.MOST_PER_FLAG) {
                reasons.add(gap.reason);
            }
        }
        return List.copyOf(reasons);
    }

    public void raise(String source, StoredReason reason, long position, BitSet accounts) {
        file(new Open(source, reason, reason.worded(), position, accounts, new BitSet(), null));
    }

    /** If the reason is open already, its accounts stay flagged, and all need the later of the two times. */
    public void raiseUntil(Evidence evidence, StoredReason reason, long position, BitSet accounts) {
        if (accounts.isEmpty()) {
            return;
        }
        Evidence needed = evidence;
        Open known = open.get(reason);
        if (known != null && known.evidence != null) {
            accounts.or(known.accounts);
            needed = known.evidence.fromNs() > evidence.fromNs() ? known.evidence : evidence;
        }
        file(new Open("", reason, reason.worded(), position, accounts, new BitSet(), needed));
    }

    public boolean awaits(int account, Evidence.Kind kind, long timeNs) {
        return open.values().stream().anyMatch(gap -> gap.accounts.get(account) && gap.isMetBy(kind, timeNs));
    }

    /** Takes the account out of each gap that this evidence closes. */
    public void verify(int account, Evidence.Kind kind, long timeNs) {
        dismiss(account, gap -> gap.isMetBy(kind, timeNs));
    }

    private void file(Open gap) {
        if (open.isEmpty()) {
            inEveryGap.or(gap.accounts);
        }
        inEveryGap.and(gap.accounts);
        open.put(gap.stored, gap);
        hasChanged = true;
    }

    /** The account may trade on these sources. */
    public void join(Predicate<String> sources, int account) {
        if (inEveryGap.get(account)) {
            return;
        }
        for (Open gap : open.values()) {
            if (gap.isOfSource()
                    && sources.test(gap.source)
                    && !gap.accounts.get(account)
                    && !gap.dismissed.get(account)) {
                gap.accounts.set(account);
                hasChanged = true;
            }
        }
    }

    /** Takes one account out of the chosen gaps for good, and says whether it was in any. */
    public boolean dismiss(int account, Predicate<Open> chosen) {
        boolean any = false;
        for (Open gap : open.values()) {
            if (gap.accounts.get(account) && chosen.test(gap)) {
                gap.accounts.clear(account);
                gap.dismissed.set(account);
                any = true;
            }
        }
        if (any) {
            open.values().removeIf(gap -> !gap.isOfSource() && gap.accounts.isEmpty());
            hasChanged = true;
        }
        return any;
    }

    /** More is missing than when accounts were cleared. The position moves too, so a dismissal that is on its way ends nothing. */
    public void grew(Phrase name, long position) {
        for (Open gap : List.copyOf(open.values())) {
            if (gap.stored.input().equals(name)) {
                gap.accounts.or(gap.dismissed);
                raise(gap.source, gap.stored, position, gap.accounts);
            }
        }
    }

    /** Ends the gaps of this name, and says whether there were any. */
    public boolean end(Phrase name) {
        List<Open> ended = open.values().stream()
                .filter(gap -> gap.stored.input().equals(name))
                .toList();
        ended.forEach(gap -> open.remove(gap.stored));
        hasChanged |= !ended.isEmpty();
        return !ended.isEmpty();
    }

    @Override
    public Items freeze() {
        record Frozen(Open gap, BitSet accounts, BitSet dismissed) {}
        return Items.of(
                open.values().stream()
                        .map(gap -> new Frozen(gap, (BitSet) gap.accounts.clone(), (BitSet) gap.dismissed.clone()))
                        .toList(),
                (each, out) -> {
                    each.gap
                            .stored
                            .writeTo(out)
                            .string(each.gap.source)
                            .varint(each.gap.position)
                            .bytes(each.accounts.toByteArray())
                            .bytes(each.dismissed.toByteArray());
                    if (each.gap.evidence != null) {
                        each.gap.evidence.writeTo(out);
                    }
                });
    }

    @Override
    public void restore(ByteReader item) {
        StoredReason stored = StoredReason.read(item);
        file(new Open(
                item.string(),
                stored,
                stored.worded(),
                item.varint(),
                BitSet.valueOf(item.bytes()),
                BitSet.valueOf(item.bytes()),
                item.remaining() > 0 ? Evidence.read(item) : null));
    }
}
