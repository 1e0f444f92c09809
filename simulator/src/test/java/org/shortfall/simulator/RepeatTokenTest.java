package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.MS;

import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.ledger.Inputs;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Outcome;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.NameIds;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;

/** Old fills that are all saved already are answered outside the journal, by a ledger that may be behind. */
class RepeatTokenTest {
    @ParameterizedTest
    @CsvSource({"0, 2, 0", "0, 2, 3", "0, 1, 3", "1, 2, 0", "1, 0, 3", "2, 1, 10"})
    void aRepeatsTokenCoversWhatItsCallerSavedAtAnotherSite(int savesAt, int repeatsAt, long inputCostMs) {
        Scenario.play(1, s -> {
            s.simulation.traders.forEach(trader -> trader.trading = false);
            s.simulation.submit(new Records(100, List.of(Inputs.account("caller", 0))));
            Machine saving = s.simulation.machines.get(savesAt);
            Machine repeating = s.simulation.machines.get(repeatsAt);
            submit(s, saving, 0);
            s.run(Timing.BACKLOG_AGE_NS / MS);
            repeating.inputCostNs = inputCostMs * MS;

            for (int sequence = 1; sequence <= 20; sequence++) {
                Receipt saved = submit(s, saving, sequence);
                Receipt repeat = submit(s, repeating, 0);

                assertThat(saved.outcomes()).containsExactly(Outcome.SAVED);
                assertThat(repeat.outcomes()).containsExactly(Outcome.DUPLICATE);
                assertThat(repeat.position()).isGreaterThanOrEqualTo(saved.position());
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"0, 2, 0", "0, 2, 3", "1, 2, 0", "1, 0, 3"})
    void aRepeatIsRefusedOnceItsSourceHasBeenClosedAtAnotherSite(int closesAt, int repeatsAt, long inputCostMs) {
        Scenario.play(1, s -> {
            s.simulation.traders.forEach(trader -> trader.trading = false);
            s.simulation.submit(new Records(100, List.of(Inputs.account("caller", 0))));
            Machine closing = s.simulation.machines.get(closesAt);
            Machine repeating = s.simulation.machines.get(repeatsAt);
            submit(s, closing, 0);
            s.run(Timing.BACKLOG_AGE_NS / MS);
            repeating.inputCostNs = inputCostMs * MS;

            submit(s, closing, _ -> new Records(101, List.of(new CloseSource("resender"))));

            assertThat(submit(s, repeating, 0).outcomes()).containsExactly(Outcome.REFUSED);
        });
    }

    private static Receipt submit(Scenario s, Machine machine, long sequence) {
        long timeNs = Timeline.START_WALL_NS + (sequence == 0 ? 0 : s.simulation.timeline.nowNs());
        return submit(s, machine, names -> fill(sequence, timeNs, names));
    }

    private static Receipt submit(Scenario s, Machine machine, Function<NameIds, Body> body) {
        Receipt[] receipt = new Receipt[1];
        machine.call(service ->
                service.submit(body.apply(service.names()), false, Reply.of(given -> receipt[0] = given, _ -> {})));
        // The next call must follow at once, before the other sites have caught up.
        for (int step = 0; step < 10_000 && receipt[0] == null; step++) {
            s.simulation.run(MS / 5);
        }
        assertThat(receipt[0]).as("a receipt").isNotNull();
        return receipt[0];
    }

    private static Postings fill(long sequence, long timeNs, NameIds names) {
        Postings fill = new Postings(Postings.Type.FILLS, 1);
        fill.addFill(
                Trader.ref(fill, names, NameSpace.SOURCE, "resender"),
                sequence,
                Trader.ref(fill, names, NameSpace.ACCOUNT, "caller"),
                Trader.ref(fill, names, NameSpace.BOOK, "main"),
                Trader.ref(fill, names, NameSpace.INSTRUMENT, Firm.TALLY),
                1,
                Decimals.ONE,
                timeNs);
        return fill;
    }
}
