package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.shortfall.audit.Audit;
import org.shortfall.ledger.Inputs;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Outcome;
import org.shortfall.model.Rates;
import org.shortfall.model.RatesChange;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Side;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;

/**
 * Sends executions with text identities to any site, among repeats and busts of earlier ones. Each buys one share for 1 that is
 * worth 2, so the account's equity counts what is booked.
 */
final class DropCopy {
    private static final String ACCOUNT = "REPORTED";
    private static final String INSTRUMENT = "BY-HAND";
    private static final int NEW_IN_A_BATCH = 40;

    boolean sending = true;
    LocalDate date = LocalDate.of(2020, 1, 1);

    private final Simulation simulation;
    private final Timeline timeline;
    private final boolean rising;
    private final Set<Input> unacknowledged = new LinkedHashSet<>();
    private final List<Execution> saved = new ArrayList<>();
    private final Set<ExecutionId> busted = new HashSet<>();
    private int sent;

    DropCopy(Simulation simulation) {
        this.simulation = simulation;
        timeline = simulation.timeline;
        rising = timeline.chance(0.5);
        // Its executions are at half of the mark, and must raise no doubts.
        Rates rates = new RatesChange(null, null, null, null, null, null, Decimals.ONE, null).applyTo(Rates.DEFAULT);
        simulation.submit(records(List.of(
                Inputs.account(ACCOUNT, 0),
                Inputs.instrument(INSTRUMENT, Kind.STOCK, 2, rates, "USD", Instrument.MANUAL_FEED)
                        .withRisk(RiskTerms.ofGoodUntil(Long.MAX_VALUE)))));
        timeline.every(10 * Timeline.MS, 20 * Timeline.MS, () -> {
            if (sending) {
                sendBatch();
            }
        });
    }

    /** Once nothing of the present date is in doubt, so that all of it is booked before it can be dropped. */
    void nextDate() {
        settle();
        saved.clear();
        date = date.plusDays(1);
        sending = true;
    }

    /** Stops, and sends whatever has no receipt until it has. */
    void settle() {
        sending = false;
        while (!unacknowledged.isEmpty()) {
            List<Input> some = unacknowledged.stream().limit(200).toList();
            accept(some, 0, ask(simulation.leader(), some));
        }
    }

    /** Every site calls old executions repeats, and has booked each one once. */
    void check() {
        settle();
        for (Machine machine : simulation.machines) {
            List<Input> repeats =
                    Stream.<Input>generate(() -> timeline.any(saved)).limit(100).toList();
            Receipt receipt = ask(machine, repeats);
            assertThat(receipt.outcomes()).containsOnly(Outcome.DUPLICATE);
            assertThat(receipt.answers().answer(0, ACCOUNT).margin().equity()).isEqualByComparingTo(equity());
        }
    }

    void check(Audit audit) {
        assertThat(audit.recompute().accounts())
                .filteredOn(value -> value.account().equals(ACCOUNT))
                .singleElement()
                .satisfies(value -> assertThat(value.margin().equity()).isEqualByComparingTo(equity()));
    }

    private BigDecimal equity() {
        return BigDecimal.valueOf(sent - busted.size());
    }

    private Receipt ask(Machine machine, List<Input> inputs) {
        return simulation.ask(machine, "a receipt", (service, reply) -> service.submit(records(inputs), true, reply));
    }

    private Records records(List<Input> inputs) {
        return new Records(timeline.random.nextLong(), inputs);
    }

    private void sendBatch() {
        List<Input> inputs = new ArrayList<>();
        int repeats = Math.min(saved.size(), 4);
        Stream.generate(() -> timeline.any(saved)).limit(repeats).forEach(inputs::add);
        if (repeats > 0) {
            ExecutionId target = timeline.any(saved).id();
            busted.add(target);
            inputs.add(new ExecutionBust(target.withExecId("bust-" + sent), target.execId()));
        }
        for (int i = 0; i < NEW_IN_A_BATCH; i++) {
            String execId = "%040d".formatted(rising ? sent : timeline.random.nextLong(Long.MAX_VALUE));
            inputs.add(new Execution(
                    new ExecutionId("venue", date, execId, ACCOUNT, Side.BUY), "", INSTRUMENT, 1, Decimals.ONE, 0));
            sent++;
        }
        unacknowledged.addAll(inputs.subList(repeats, inputs.size()));
        timeline.any(simulation.machines)
                .call(service -> service.submit(
                        records(inputs), false, Reply.of(receipt -> accept(inputs, repeats, receipt), _ -> {})));
    }

    private void accept(List<Input> inputs, int repeats, Receipt receipt) {
        for (int row = 0; row < inputs.size(); row++) {
            Input input = inputs.get(row);
            Outcome outcome = receipt.outcomes()[row];
            Judge.require(
                    outcome == Outcome.DUPLICATE || (outcome == Outcome.SAVED && row >= repeats),
                    "Saved",
                    () -> input + " was " + outcome);
            if (unacknowledged.remove(input) && input instanceof Execution execution) {
                saved.add(execution);
            }
        }
    }
}
