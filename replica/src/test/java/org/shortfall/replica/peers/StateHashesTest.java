package org.shortfall.replica.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.ledger.StateDigest;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.replica.peers.StateHashes.Verdict;

/**
 * A member is given as its digests at successive snapshots, with a dot for one from before its ledger was loaded. A digest is a
 * hash of the facts and one of the valuations, or a dash if the replica valued nothing.
 */
class StateHashesTest {
    @ParameterizedTest
    @CsvSource({
        "00 17, 00 17, 00 17, TRUSTED",
        "00 17, 00 17, 00 18, TRUSTED",
        "00 18, 00 17, 00 17, DIVERGED",
        "00 18, 00 17, 00 1-, DISPUTED",
        "00 18, 00 17, 00 19, DISPUTED",
        "00 1-, 00 17, 00 18, TRUSTED",
        "00 17, 00 1-, 00 1-, TRUSTED",
        "00 27, 00 17, 00 1-, DIVERGED",
    })
    void equalFactsWithOtherValuationsAreADivergenceToo(String own, String first, String second, Verdict verdict) {
        assertThat(compared(own, first, second).verdict()).isEqualTo(verdict);
    }

    @ParameterizedTest
    @CsvSource({
        // The one that is right, the one that is wrong, and the copy of that.
        "00 17 37, 00 28 48, . 2- 48, DISPUTED",
        "00 28 48, 00 17 37, . 2- 48, DISPUTED",
        ". 2- 48, 00 17 37, 00 28 48, DISPUTED",
        // A copy of a snapshot that the other disputant did not take.
        ". . 4-, 00 17, 00 28 48, DISPUTED",
        // A copy from before they parted has its own opinion, and so has a replica that is only behind.
        "00 17 48, 00 17 37, . 1- 37, DIVERGED",
        "00, 00 17, 00 28, TRUSTED",
    })
    void aCopyOfAStateIsNoSecondOpinion(String own, String first, String second, Verdict verdict) {
        assertThat(compared(own, first, second).verdict()).isEqualTo(verdict);
    }

    @Test
    void aDisputeOutlastsThePeersRestartUntilItGivesAnotherHash() {
        StateHashes hashes = compared("00 17", "00 28", ".");

        tell(hashes, 1, "0-");
        assertThat(hashes.verdict()).isEqualTo(Verdict.DISPUTED);
        tell(hashes, 1, "0- 1-");
        assertThat(hashes.verdict()).isEqualTo(Verdict.TRUSTED);
    }

    @Test
    void aPeerThatWasOutvotedAndNeverReturnsRaisesNoLaterDispute() {
        StateHashes hashes = compared("00 17", "00 17", "00 28");

        tell(hashes, 1, ". 1-");
        assertThat(hashes.verdict()).isEqualTo(Verdict.TRUSTED);
    }

    @Test
    void aCopyGivesWayOnceItsSourceHasReplayedToAnotherState() {
        StateHashes copy = compared(". 2-", "00 28", "00 17");
        copy.onUnfounded(20);
        assertThat(copy.verdict()).isEqualTo(Verdict.DISPUTED);

        tell(copy, 1, "0- 1-");
        assertThat(copy.verdict()).isEqualTo(Verdict.DIVERGED);
    }

    @Test
    void onlyTwoThatAgreeGoOnWithoutAPeerThatHasGone() {
        StateHashes seconded = compared("00 17", "00 17", ". 2-");
        StateHashes alone = compared("00 17", "00", ". 2-");
        assertThat(seconded.verdict()).isEqualTo(Verdict.DISPUTED);

        seconded.onGone(2);
        alone.onGone(2);
        assertThat(seconded.verdict()).isEqualTo(Verdict.TRUSTED);
        assertThat(alone.verdict()).isEqualTo(Verdict.DISPUTED);
    }

    @Test
    void aReplicaThatHasForgottenItsEarlierHashesIsToldThatItIsOutvoted() {
        StateHashes peer = compared("00 17", "00 17", "00");
        tell(peer, 2, ". 2-");
        StateHashes restarted = of(2, ". 2-");
        StateHashes rebuilt = of(2, ". 1-");

        restarted.onReport(0, new ByteReader(peer.report(new ByteWriter()).toArray()));
        rebuilt.onReport(0, new ByteReader(peer.report(new ByteWriter()).toArray()));

        assertThat(peer.verdict()).isEqualTo(Verdict.TRUSTED);
        assertThat(restarted.verdict()).isEqualTo(Verdict.DIVERGED);
        assertThat(rebuilt.verdict()).isEqualTo(Verdict.TRUSTED);
    }

    private static StateHashes compared(String own, String first, String second) {
        StateHashes hashes = of(0, own);
        tell(hashes, 1, first);
        tell(hashes, 2, second);
        return hashes;
    }

    private static void tell(StateHashes hashes, int member, String digests) {
        hashes.onReport(
                member,
                new ByteReader(of(member, digests).report(new ByteWriter()).toArray()));
    }

    private static StateHashes of(int member, String digests) {
        StateHashes hashes = new StateHashes(member);
        long index = 0;
        for (String digest : digests.split(" ", -1)) {
            index += 10;
            if (!digest.equals(".")) {
                OptionalLong valuations =
                        digest.endsWith("-") ? OptionalLong.empty() : OptionalLong.of(digest.charAt(1));
                hashes.onOwnHash(index, new StateDigest(digest.charAt(0), valuations));
            }
        }
        return hashes;
    }
}
