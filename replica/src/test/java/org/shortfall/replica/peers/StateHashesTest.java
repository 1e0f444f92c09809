package org.shortfall.replica.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.ledger.StateDigest;

class StateHashesTest {
    /** A digest is a hash of the facts and one of the valuations, or a dash if the replica was catching up. */
    @ParameterizedTest
    @CsvSource({
        "1 7, 1 7, 1 7, TRUSTED",
        "1 7, 1 7, 1 8, TRUSTED",
        "1 8, 1 7, 1 7, DIVERGED",
        "1 8, 1 7, 1 -, DISPUTED",
        "1 8, 1 7, 1 9, DISPUTED",
        "1 -, 1 7, 1 8, TRUSTED",
        "1 7, 1 -, 1 -, TRUSTED",
        "2 7, 1 7, 1 -, DIVERGED",
    })
    void equalFactsWithOtherValuationsAreADivergenceToo(
            String own, String first, String second, StateHashes.Verdict verdict) {
        StateHashes hashes = at(0, own);
        hashes.onReport(1, at(1, first).report());
        hashes.onReport(2, at(2, second).report());

        assertThat(hashes.verdict()).isEqualTo(verdict);
    }

    private static StateHashes at(int member, String digest) {
        OptionalLong valuations = digest.endsWith("-") ? OptionalLong.empty() : OptionalLong.of(digest.charAt(2));
        StateHashes hashes = new StateHashes(member);
        hashes.onOwnHash(10, new StateDigest(digest.charAt(0), valuations));
        return hashes;
    }
}
