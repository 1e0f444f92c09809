package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.shortfall.model.Input;
import org.shortfall.model.IssueToken;
import org.shortfall.model.Outcome;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.Role;
import org.shortfall.model.Version;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/** In a rolling upgrade the deciding shard takes the new version last. */
class ShardsOnTwoVersionsTest {
    @ParameterizedTest
    @EnumSource(names = {"V5", "V6"})
    void eachTakesWhatTheOtherHasAccepted(Version old) {
        Rig deciding = new Rig(1, 1, old);
        Rig upgraded = new Rig(2, 1, 1, Version.CURRENT);

        assertThat(carry(new IssueToken("leaver", IssueToken.hashOf("secret"), Set.of(Role.READ)), deciding, upgraded))
                .containsExactly(Outcome.SAVED);
        assertThat(carry(new RevokeToken("leaver"), upgraded, deciding)).containsExactly(Outcome.SAVED);
    }

    private static List<Outcome> carry(Input input, Rig from, Rig to) {
        from.apply(new Timed(1_000_000_000, new Records(1, Records.UNSTAMPED, true, List.of(input))));
        return from.ledger
                .propagation()
                .toSend(0)
                .flatMap(batch -> to.apply(batch).outcomes().stream())
                .toList();
    }
}
