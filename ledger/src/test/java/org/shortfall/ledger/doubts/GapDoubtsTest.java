package org.shortfall.ledger.doubts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.doubts.Evidence.Kind.STATEMENT;
import static org.shortfall.ledger.doubts.Evidence.Kind.TERMS;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Reason;

class GapDoubtsTest {
    private static final StoredReason UNVERIFIED = StoredReason.of(Reason.Cause.UNVERIFIED);

    private final GapDoubts doubts = new GapDoubts();

    @Test
    void eachAccountIsClearedOnlyByItsOwnEvidenceOfTheRightKindAndTime() {
        raise(100, 0, 1);

        doubts.verify(0, STATEMENT, 99);
        doubts.verify(0, TERMS, 100);
        assertThat(flagged()).containsExactly(0, 1);

        doubts.verify(0, STATEMENT, 100);
        assertThat(flagged()).containsExactly(1);

        doubts.verify(1, STATEMENT, 101);
        assertThat(doubts.all()).isEmpty();
    }

    @Test
    void raisingItAgainKeepsItsAccountsAndTheLaterTime() {
        raise(200, 0);
        raise(100, 1);

        doubts.verify(0, STATEMENT, 150);

        assertThat(flagged()).containsExactly(0, 1);
    }

    @Test
    void anAccountThatTradesOrIsDefinedLaterDoesNotJoin() {
        raise(100, 0);

        doubts.join(_ -> true, 2);

        assertThat(flagged()).containsExactly(0);
    }

    private void raise(long fromNs, int... accounts) {
        BitSet set = new BitSet();
        IntStream.of(accounts).forEach(set::set);
        doubts.raiseUntil(new Evidence(STATEMENT, fromNs), UNVERIFIED, 1, set);
    }

    private int[] flagged() {
        return IntStream.range(0, 3)
                .filter(account -> !doubts.reasons(account).isEmpty())
                .toArray();
    }
}
