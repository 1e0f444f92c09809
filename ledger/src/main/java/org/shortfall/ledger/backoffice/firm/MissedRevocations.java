package org.shortfall.ledger.backoffice.firm;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.shortfall.ledger.backoffice.flags.Gaps;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SourceGap;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.TokenUse;

/** Opens a gap when another shard's revocation of a token arrives, and this shard's nodes have admitted that token since. */
public final class MissedRevocations implements Section {
    /** Until then the revocation was still on its way, and its caller had yet to be answered. It also allows for the nodes' clocks. */
    private static final long TIME_TO_CARRY_NS = TimeUnit.SECONDS.toNanos(1);

    private final Sections state;
    private final Map<String, Long> lastUseNsByName = new TreeMap<>();

    public MissedRevocations(Sections state) {
        this.state = state;
    }

    public void note(TokenUse use) {
        if (state.versions.has(RuleChange.MISSED_REVOCATIONS_OPEN_GAPS)) {
            lastUseNsByName.merge(use.name(), use.timeNs(), Math::max);
        }
    }

    /** The tokens of this batch that the shard admitted after their revocation. A recovery ends every token as a precaution, which casts no doubt on them. */
    public List<String> in(Carried batch) {
        if (lastUseNsByName.isEmpty() || Recoveries.endsTokens(batch)) {
            return List.of();
        }
        return batch.inputs().stream()
                .filter(RevokeToken.class::isInstance)
                .map(input -> ((RevokeToken) input).name())
                .filter(name -> lastUseNsByName.getOrDefault(name, 0L) > batch.acceptedNs() + TIME_TO_CARRY_NS)
                .toList();
    }

    /** This shard's gateways book into every shard, so the gap is carried to the others. */
    public void flag(String token) {
        lastUseNsByName.remove(token);
        String name = Reason.storable(Gaps.named("revoked-", token)).strip();
        SourceGap gap = new SourceGap(
                name,
                name,
                "shard " + state.progress.tag().shard()
                        + " missed the revocation, and admitted the token after it: reconcile the accounts, and dismiss this gap");
        Verdict verdict = new Gaps(state).open(gap);
        Acceptance batch = new Acceptance(state, true);
        batch.add(gap, verdict);
        var _ = batch.finish();
    }

    @Override
    public Items freeze() {
        List<TokenUse> uses = lastUseNsByName.entrySet().stream()
                .map(each -> new TokenUse(each.getKey(), each.getValue()))
                .toList();
        return Items.of(uses, (use, out) -> out.string(use.name()).i64(use.timeNs()));
    }

    @Override
    public void restore(ByteReader item) {
        lastUseNsByName.put(item.string(), item.i64());
    }
}
