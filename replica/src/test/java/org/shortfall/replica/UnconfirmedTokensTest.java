package org.shortfall.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Clock;
import org.shortfall.model.Grant;
import org.shortfall.model.Holder;
import org.shortfall.model.Role;
import org.shortfall.model.Scope;
import org.shortfall.protocol.TokenUse;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Reply;

class UnconfirmedTokensTest implements Clock {
    private final List<TokenUse> journaled = new ArrayList<>();
    private final List<Reply<Boolean>> replies = new ArrayList<>();
    private final UnconfirmedTokens tokens = new UnconfirmedTokens(
            (use, reply) -> {
                journaled.add(use);
                replies.add(reply);
            },
            this);
    private long nowNs;

    @Test
    void untilEveryShardHasAnsweredEachWriterIsJournaledOnceASecond() {
        tokens.expectOtherShards();

        admitAt(0, "venue", Role.FILLS);
        admitAt(0, "screen", Role.READ);
        admitAt(999, "venue", Role.FILLS);
        admitAt(999, "desk", Role.ADMIN);
        admitAt(1000, "venue", Role.FILLS);

        assertThat(journaled).containsExactly(use("venue", 0), use("desk", 999), use("venue", 1000));
    }

    @Test
    void nothingIsJournaledUntilAShardHasBeenSilentForTwoSeconds() {
        tokens.expectOtherShards();
        tokens.onConfirmed(0);

        admitAt(1999, "venue", Role.FILLS);
        admitAt(2000, "venue", Role.FILLS);

        assertThat(journaled).containsExactly(use("venue", 2000));
    }

    @Test
    void aUseThatWasNotSavedIsJournaledAtTheNextOne() {
        tokens.expectOtherShards();
        admitAt(0, "venue", Role.FILLS);

        replies.getFirst().fail(Failure.unavailable("it has no leader"));
        admitAt(10, "venue", Role.FILLS);

        assertThat(journaled).containsExactly(use("venue", 0), use("venue", 10));
    }

    @Test
    void aClusterOfOneShardJournalsNothing() {
        admitAt(60_000, "venue", Role.FILLS);

        assertThat(journaled).isEmpty();
    }

    private void admitAt(long ms, String name, Role role) {
        nowNs = TimeUnit.MILLISECONDS.toNanos(ms);
        tokens.note(
                new Grant(Set.of(role), Grant.Knowledge.CURRENT, new Holder(name, Scope.EVERYTHING, 0, _ -> null)),
                nowNs);
    }

    private static TokenUse use(String name, long ms) {
        return new TokenUse(name, TimeUnit.MILLISECONDS.toNanos(ms));
    }

    @Override
    public long monotonicNs() {
        return nowNs;
    }

    @Override
    public long wallNs() {
        return nowNs;
    }
}
