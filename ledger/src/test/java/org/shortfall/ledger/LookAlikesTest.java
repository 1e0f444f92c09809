package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.cash;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.stock;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Reason;
import org.shortfall.model.Slots;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Fork;
import org.shortfall.protocol.WaitingAccounts;

class LookAlikesTest {
    private Rig rig = opened(Version.V5);

    @Test
    void anAccountIsFlaggedUntilTheNameThatIsLikeItsOwnIsDefined() {
        rig.apply(Inputs.fills(List.of(fill(1, "ann", "X", 1, 1), fill(2, "Bob", "X", 1, 1))));
        rig.apply(cash(3, "42", 1, "USD"));
        restart();
        assertThat(waitingFor("Ann")).containsExactly("ann");
        assertThat(waitingFor("0042")).containsExactly("42");
        assertThat(rig.margin("ANNA").incomplete()).isFalse();

        rig.apply(account("ann", 0), account("BOB", 0));

        assertThat(rig.margin("Ann").incomplete()).isFalse();
        assertThat(rig.margin("ann").incomplete()).isFalse();
        assertThat(waitingFor("BOB")).containsExactly("Bob");
    }

    @Test
    void anotherShardsNamesAreJournaledOnlyIfTheyChangeAFlag() {
        assertThat(newsIn(List.of("Bob"))).isEmpty();
        rig.apply(newsIn(List.of("ann", "Bob")).orElseThrow());
        restart();
        assertThat(waitingFor("Ann")).containsExactly("ann");
        assertThat(newsIn(List.of("ann", "Cy"))).isEmpty();

        rig.apply(newsIn(List.of()).orElseThrow());

        assertThat(rig.margin("Ann").incomplete()).isFalse();
    }

    @Test
    void whatWaitedBeforeTheUpgradeCountsAndAForkKeepsTheFlag() {
        rig = opened(Version.V4);
        rig.apply(cash(3, "ann", 1, "USD"));
        assertThat(rig.margin("Ann").incomplete()).isFalse();
        rig.apply(new Activation(Version.V5));
        assertThat(waitingFor("Ann")).containsExactly("ann");

        rig.apply(new Fork(
                2,
                1,
                List.of(2),
                IntStream.range(0, Slots.COUNT)
                        .mapToObj(slot -> slot == Slots.of("ann") ? 2 : 1)
                        .toList()));
        rig.apply(stock("Y", 1));

        assertThat(waitingFor("Ann")).containsExactly("ann");
        rig.apply(newsIn(List.of()).orElseThrow());
        assertThat(rig.margin("Ann").incomplete()).isFalse();
    }

    private static Rig opened(Version version) {
        Rig rig = new Rig(1, 1, version);
        rig.apply(stock("X", 1), account("Ann", 0), account("ANNA", 0), account("0042", 0));
        return rig;
    }

    private void restart() {
        Rig.Saved saved = rig.snapshot();
        rig = Rig.restored(saved.chunks, 1, 1);
        assertThat(rig.snapshot().hash).isEqualTo(saved.hash);
    }

    private Optional<WaitingAccounts> newsIn(List<String> names) {
        return rig.await(
                done -> rig.ledger.withLookAlikes(alikes -> done.accept(alikes.newsIn(new WaitingAccounts(2, names)))));
    }

    private List<String> waitingFor(String account) {
        assertThat(rig.margin(account).incomplete()).isTrue();
        return rig.margin(account).reasons().stream().map(Reason::input).toList();
    }
}
