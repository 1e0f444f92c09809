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
import org.shortfall.model.UnbookedReport;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/** The latest busts and corrections whose trades may yet come in other accounts than theirs. */
public final class Strays implements Section {
    private static final int MOST = 10_000;

    private record Name(String source, String execId) {}

    public final AwaitedExecIds awaitedExecIds = new AwaitedExecIds();

    private final Sections state;

    /** Oldest first. */
    private final SequencedMap<Name, UnbookedAmendment> byName = new LinkedHashMap<>();

    public Strays(Sections state) {
        this.state = state;
    }

    public Verdict take(StrayAmendment stray) {
        stray.names().forEach(name -> keep(name, stray.amendment()));
        return Verdict.SAVED;
    }

    private void keep(String execId, UnbookedAmendment amendment) {
        if (byName.putLast(new Name(amendment.report().source(), execId), amendment) == null) {
            awaitedExecIds.count(execId, 1);
        }
        if (byName.size() > MOST) {
            awaitedExecIds.count(byName.pollFirstEntry().getKey().execId, -1);
        }
    }

    /** Follows each name that is saved for a trade. ExecIDs come round again, so a later day's is another trade. */
    public void afterSaved(ExecutionId id) {
        Name name = new Name(id.source(), id.execId());
        UnbookedAmendment stray = byName.get(name);
        if (stray == null) {
            return;
        }
        UnbookedReport doubt = stray.report();
        LocalDate madeOn = stray.madeOn();
        boolean mayBeIt = doubt.tradeDate() == null
                ? madeOn == null || !id.tradeDate().isAfter(madeOn)
                : id.tradeDate().equals(doubt.tradeDate());
        if (mayBeIt && stray.account().equals(id.account())) {
            byName.remove(name);
            awaitedExecIds.count(name.execId, -1);
        } else if (mayBeIt) {
            new Unbooked(state).report(new UnbookedAmendment(doubt.forHolderOf(id), madeOn, stray.content()));
        }
    }

    /** The index is written because the state hash does not depend on the order of items. */
    @Override
    public Items freeze() {
        List<StrayAmendment> frozen = byName.entrySet().stream()
                .map(each -> new StrayAmendment(each.getValue(), List.of(each.getKey().execId)))
                .toList();
        return new Items(frozen.size(), (out, index) -> out.varint(index).bytes(Smile.encode(frozen.get(index))));
    }

    @Override
    public void restore(ByteReader item) {
        item.varint();
        take(Smile.decode(item.bytes(), StrayAmendment.class));
    }
}
