package org.shortfall.ledger.backoffice.flags;

import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.AwaitedExecIds;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.StrayAmendment;
import org.shortfall.model.UnbookedAmendment;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/** The latest busts and corrections whose trades may yet come in other accounts than theirs. */
public final class Strays implements Section {
    private static final int MOST = 10_000;

    private record Name(String source, String execId) {}

    public final AwaitedExecIds awaitedExecIds = new AwaitedExecIds();

    private final Sections state;

    /** Oldest first, and for each name one of each account: both sides of a cross may be the firm's. */
    private final SequencedMap<Name, SequencedMap<String, UnbookedAmendment>> byName = new LinkedHashMap<>();

    private int count;

    public Strays(Sections state) {
        this.state = state;
    }

    public Verdict take(StrayAmendment stray) {
        stray.names().forEach(name -> keep(name, stray.amendment()));
        return Verdict.SAVED;
    }

    private void keep(String execId, UnbookedAmendment amendment) {
        Name name = new Name(amendment.report().source(), execId);
        SequencedMap<String, UnbookedAmendment> byAccount = byName.getOrDefault(name, new LinkedHashMap<>());
        byName.putLast(name, byAccount);
        if (byAccount.putLast(amendment.account(), amendment) == null) {
            count++;
            awaitedExecIds.count(execId, 1);
        }
        if (count > MOST) {
            remove(
                    byName.firstEntry().getKey(),
                    byName.firstEntry().getValue().firstEntry().getKey());
        }
    }

    private void remove(Name name, String account) {
        byName.computeIfPresent(name, (_, byAccount) -> {
            byAccount.remove(account);
            return byAccount.isEmpty() ? null : byAccount;
        });
        count--;
        awaitedExecIds.count(name.execId, -1);
    }

    /** Follows each name that is saved for a trade. It needs no doubt for what its own account's amendment has done too. */
    public void afterSaved(ExecutionId id) {
        Name name = new Name(id.source(), id.execId());
        SequencedMap<String, UnbookedAmendment> byAccount = byName.get(name);
        if (byAccount == null) {
            return;
        }
        UnbookedAmendment own = byAccount.get(id.account());
        own = own != null && mayName(own, id) ? own : null;
        for (UnbookedAmendment stray : List.copyOf(byAccount.values())) {
            if (stray.equals(own)) {
                remove(name, id.account());
            } else if (mayName(stray, id) && !(own != null && covers(own, stray))) {
                new Unbooked(state)
                        .report(new UnbookedAmendment(stray.report().forHolderOf(id), stray.madeOn(), stray.content()));
            }
        }
    }

    private static boolean covers(UnbookedAmendment own, UnbookedAmendment other) {
        return own.isBust() || own.content().equals(other.content());
    }

    /** ExecIDs come round again, so a later day's is another trade. */
    private static boolean mayName(UnbookedAmendment stray, ExecutionId id) {
        LocalDate tradeDate = stray.report().tradeDate();
        LocalDate madeOn = stray.madeOn();
        return tradeDate == null
                ? madeOn == null || !id.tradeDate().isAfter(madeOn)
                : id.tradeDate().equals(tradeDate);
    }

    /** The index is written because the state hash does not depend on the order of items. */
    @Override
    public Items freeze() {
        List<StrayAmendment> frozen = byName.entrySet().stream()
                .flatMap(each -> each.getValue().values().stream()
                        .map(stray -> new StrayAmendment(stray, List.of(each.getKey().execId))))
                .toList();
        return new Items(frozen.size(), (out, index) -> out.varint(index).bytes(Smile.encode(frozen.get(index))));
    }

    @Override
    public void restore(ByteReader item) {
        item.varint();
        take(Smile.decode(item.bytes(), StrayAmendment.class));
    }
}
