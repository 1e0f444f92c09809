package org.shortfall.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Grant;
import org.shortfall.model.Holder;
import org.shortfall.model.Role;
import org.shortfall.model.Scope;

/** A node of shard 1 has come back, and shard 2 may be down. */
class UnconfirmedTokensTest {
    private UnconfirmedTokens tokens = new UnconfirmedTokens();
    private final Set<String> revoked = new HashSet<>();
    private long taken;

    @Test
    void aWriterWhoseRevocationComesFromTheUnheardShardIsReportedOnce() {
        assertThat(review(2)).isEmpty();
        admit("venue", Role.FILLS);
        admit("honest", Role.FILLS);
        admit("screen", Role.READ);

        revoked.addAll(List.of("venue", "screen", "unused"));
        assertThat(review(2)).as("while the batch is being applied").isEmpty();
        taken++;

        assertThat(review()).containsExactly("venue");
        assertThat(review()).isEmpty();
    }

    @Test
    void soIsOneWhoseRevocationCameWhileTheNodeWasRestarting() {
        assertThat(review(2)).isEmpty();
        assertThat(tokens.notes()).isEmpty();
        admit("venue", Role.FILLS);
        UnconfirmedTokens restarted = new UnconfirmedTokens();
        restarted.resume(tokens.notes(), () -> {});
        tokens = restarted;

        revoked.add("venue");
        taken++;

        assertThat(review()).containsExactly("venue");
        assertThat(tokens.notes()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "Only a file on the admitting machine says that it admitted the token",
            withExceptions = AssertionError.class)
    void soIsOneThatWasAdmittedByAMachineThatHasBeenReplaced() {
        review(2);
        admit("venue", Role.FILLS);
        tokens = new UnconfirmedTokens();
        review(2);

        revoked.add("venue");
        taken++;

        assertThat(review()).containsExactly("venue");
    }

    @Test
    void oneThatIsRevokedHereDuringTheOutageIsNot() {
        assertThat(review(2)).isEmpty();
        admit("venue", Role.FILLS);

        revoked.add("venue");
        assertThat(review(2)).isEmpty();
        assertThat(review(2)).isEmpty();
        taken++;

        assertThat(review()).isEmpty();
    }

    @Test
    void norIsOneThatIsRevokedAfterEveryShardHasAnswered() {
        assertThat(review(2)).isEmpty();
        admit("venue", Role.FILLS);
        assertThat(review()).isEmpty();
        admit("venue", Role.FILLS);

        assertThat(review(2)).isEmpty();
        revoked.add("venue");
        taken++;

        assertThat(review()).isEmpty();
    }

    private void admit(String name, Role role) {
        tokens.note(
                name,
                new Grant(Set.of(role), Grant.Knowledge.CURRENT, new Holder(name, Scope.EVERYTHING, 0, _ -> null)));
    }

    private List<String> review(Integer... unheard) {
        return tokens.review(Set.of(unheard), revoked::contains, _ -> taken);
    }
}
