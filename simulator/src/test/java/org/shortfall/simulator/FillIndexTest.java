package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.Inputs;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.ledger.identity.OriginalBlock;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Outcome;
import org.shortfall.model.Rates;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.SettledRange;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.NameIds;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;
import org.shortfall.protocol.service.ShardService;

/** Whatever becomes of a node's fill index, its verdicts are right or say that it could not compare. */
class FillIndexTest {
    private static final String FOLDER = "fill-index/";
    private static final int BATCH = 8192;

    private Scenario scenario;
    private long nextOld;

    @Test
    void verdictsOutlastPowerCutsDamageAndAnEmptyDisk() {
        Scenario.play(1, played -> {
            scenario = played;
            saveFillsUntilTheFirstLeaveMemory();
            played.simulation.machines.forEach(this::expectRightVerdicts);

            played.simulation.machines.forEach(machine -> played.awaitSnapshots(machine, 2));
            played.cutAllPower();
            played.simulation.awaitServing();
            played.simulation.machines.forEach(this::expectRightVerdicts);

            played.restart(played.b, played.b.disk::wipe);
            played.simulation.awaitServing();
            expectRightVerdicts(played.b);
            awaitWholeIndex(played.b);

            damageIndex(played.a);
            expectRightVerdicts(played.a);
            awaitWholeIndex(played.a);

            // Only what b fetched is left.
            loseIndex(played.a, played.c);
            expectRightVerdicts(played.c);
            awaitWholeIndex(played.a);
            awaitWholeIndex(played.c);

            played.simulation.judge.areOriginalsLost = true;
            loseIndex(played.a, played.b, played.c);
            played.c.kill();
            expectNoVerdict(played.a);
            played.c.start();
            played.simulation.awaitServing();
            Receipt receipt = send(played.a, old(nextOld, 2), new FillBust("busts", nextOld, old(nextOld, 1)));
            assertThat(receipt.outcomes()).containsExactly(CONFLICT, REFUSED);
            assertThat(receipt.reasons().values()).hasSize(2).allMatch(reason -> reason.contains("could not compare"));
            // Nobody has anything to give, so nobody waits.
            played.simulation.machines.forEach(this::awaitReady);
        });
    }

    @Test
    void nodesThatAreReplacedInTurnAsSoonAsEachIsReadyKeepTheIndex() {
        Scenario.play(1, played -> {
            scenario = played;
            saveFillsUntilTheFirstLeaveMemory();
            played.simulation.machines.forEach(machine -> played.awaitSnapshots(machine, 2));
            for (Machine machine : played.simulation.machines) {
                played.restart(machine, machine.disk::wipe);
                awaitReady(machine);
                assertThat(played.simulation.status(machine).gauges()).containsEntry("unindexed_fills", 0L);
            }
            expectRightVerdicts(played.a);
        });
    }

    @Test
    void originalsThatOnlyALostNodeHadAreMadeAgainFromTheWitnessesJournals() {
        Scenario.playWithNine(1, played -> {
            scenario = played;
            played.loseTheLoneNodeWhileItsPeersCopyItsIndex(() -> saveFillsUntilTheFirstLeaveMemory(played.c));

            played.simulation.awaitServing();
            played.simulation.machines.forEach(this::awaitWholeIndex);
            played.simulation.machines.forEach(this::expectRightVerdicts);
        });
    }

    @Test
    void aResentBatchIsComparedWithOriginalsThatHaveLeftMemory() {
        Scenario.play(1, played -> {
            scenario = played;
            saveFillsUntilTheFirstLeaveMemory();

            assertThat(resend(1).outcomes()).containsExactly(DUPLICATE, DUPLICATE);
            assertThat(resend(2).outcomes()).containsExactly(DUPLICATE, CONFLICT);
        });
    }

    /** The copies come together, as when the index is slow, and then once more. */
    @Test
    void aBustThatIsLookedUpIsNoDuplicateOfItself() {
        Scenario.play(1, played -> {
            scenario = played;
            saveFillsUntilTheFirstLeaveMemory();
            FillBust bust = new FillBust("busts", 1, old(1, 1));
            Records body = new Records(5, List.of(old(0, 1), new FillBust("busts", 0, old(2, 9)), bust, bust));

            List<Outcome> once = List.of(DUPLICATE, REFUSED, SAVED, DUPLICATE);

            assertThat(sendCopies(body, 7, played.a, played.b)).containsOnly(once);
            assertThat(sendCopies(body, 7, played.c)).containsOnly(once);
            assertThat(sendCopies(body, 8, played.a)).containsOnly(List.of(DUPLICATE, REFUSED, DUPLICATE, DUPLICATE));
        });
    }

    private List<List<Outcome>> sendCopies(Records body, long batch, Machine... machines) {
        List<List<Outcome>> outcomes = new ArrayList<>();
        for (Machine machine : machines) {
            machine.call(service -> service.submit(
                    body,
                    ShardService.NO_CONNECTION,
                    batch,
                    true,
                    false,
                    Reply.of(
                            receipt -> outcomes.add(List.of(receipt.outcomes())),
                            failure -> fail(failure.toString()))));
        }
        scenario.simulation.await("the receipts", () -> outcomes.size() == machines.length);
        return outcomes;
    }

    /** The first two fills, by the shard's ids, with this quantity in the second. */
    private Receipt resend(long quantity) {
        List<Receipt> receipts = new ArrayList<>();
        scenario.a.call(service -> {
            Postings fills = new Postings(Postings.Type.FILLS, 2);
            NameIds names = service.names();
            for (Fill fill : List.of(old(0, 1), old(1, quantity))) {
                fills.addFill(
                        names.idOf(NameSpace.SOURCE, fill.source()),
                        fill.sequence(),
                        names.idOf(NameSpace.ACCOUNT, fill.account()),
                        names.idOf(NameSpace.BOOK, fill.book()),
                        names.idOf(NameSpace.INSTRUMENT, fill.instrument()),
                        fill.exactQuantity(),
                        fill.price(),
                        1);
            }
            service.submit(fills, false, Reply.of(receipts::add, failure -> fail(failure.toString())));
        });
        scenario.simulation.await("the receipt", () -> !receipts.isEmpty());
        return receipts.getFirst();
    }

    private void awaitReady(Machine machine) {
        scenario.simulation.await(
                "a ready node",
                () -> machine.isServing() && scenario.simulation.status(machine).verified());
    }

    private static Fill old(long number, long quantity) {
        return new Fill("old", 10 * number, "HOLDER", "", "BY-HAND", quantity, Decimals.ONE, 0);
    }

    private void saveFillsUntilTheFirstLeaveMemory() {
        saveFillsUntilTheFirstLeaveMemory(scenario.a);
        scenario.simulation.awaitServing();
    }

    private void saveFillsUntilTheFirstLeaveMemory(Machine at) {
        send(
                at,
                Inputs.account("HOLDER", 0),
                Inputs.instrument("BY-HAND", Kind.STOCK, 2, Rates.DEFAULT, "USD", Instrument.MANUAL_FEED)
                        .withRisk(RiskTerms.ofGoodUntil(Long.MAX_VALUE)));
        for (long first = 0; first < Identities.IN_MEMORY + 2 * OriginalBlock.ROWS; first += BATCH) {
            scenario.simulation.submit(Inputs.fills(LongStream.range(first, first + BATCH)
                    .mapToObj(number -> old(number, 1))
                    .toList()));
        }
        long loaded =
                send(at, new SettledRange("old", 0, 10L * Identities.IN_MEMORY)).position();
        scenario.simulation.await(
                "the far link to carry them",
                () -> scenario.simulation.status(scenario.c).position() >= loaded);
    }

    private void expectRightVerdicts(Machine machine) {
        long number = nextOld++;
        Fill ofAnotherShard = new Fill("old", 10 * number + 1, "HOLDER", "", "BY-HAND", 1, Decimals.ONE, 0);
        Receipt receipt = send(
                machine,
                old(number, 1),
                old(number, 2),
                ofAnotherShard,
                new FillBust("busts", number, old(number, 2)),
                new FillBust("busts", number, old(number, 1)));
        assertThat(receipt.outcomes()).containsExactly(DUPLICATE, CONFLICT, CONFLICT, REFUSED, SAVED);
        assertThat(receipt.reasons()).containsOnlyKeys(3);
        assertThat(receipt.answers().answer(4, "HOLDER").margin().equity())
                .isEqualByComparingTo(BigDecimal.valueOf(Identities.IN_MEMORY + BATCH - nextOld));
    }

    /** The node that is down may have the original, so the sender must try again. */
    private void expectNoVerdict(Machine machine) {
        scenario.run(1000);
        List<Failure> failures = new ArrayList<>();
        machine.call(service ->
                service.submit(Inputs.fills(List.of(old(nextOld, 2))), false, Reply.of(_ -> {}, failures::add)));
        scenario.simulation.await("a failure", () -> !failures.isEmpty());
        assertThat(failures.getFirst().message()).contains("fill index has a gap");
    }

    private Receipt send(Machine machine, Input... inputs) {
        Records body = new Records(scenario.simulation.timeline.random.nextLong(), List.of(inputs));
        List<Receipt> receipts = new ArrayList<>();
        machine.call(service -> service.submit(
                body, true, Reply.of(receipts::add, failure -> fail("site " + machine.site + ": " + failure))));
        scenario.simulation.await("a receipt", () -> !receipts.isEmpty());
        return receipts.getFirst();
    }

    private List<String> indexFiles(Machine machine) {
        List<String> names = machine.disk.subfolder("fill-index").list();
        assertThat(names).isNotEmpty();
        return names.stream().map(name -> FOLDER + name).toList();
    }

    private void damageIndex(Machine machine) {
        for (String name : indexFiles(machine)) {
            for (long at = 0; at < machine.disk.sizeOf(name); at += 100) {
                machine.disk.flipBit(name, Byte.SIZE * at);
            }
        }
        machine.kill();
        machine.start();
        scenario.simulation.awaitServing();
    }

    private void loseIndex(Machine... machines) {
        for (Machine machine : machines) {
            machine.kill();
            indexFiles(machine).forEach(machine.disk::delete);
            machine.start();
        }
        scenario.simulation.awaitServing();
    }

    private void awaitWholeIndex(Machine machine) {
        scenario.simulation.await("a whole index", () -> {
            Map<String, Long> gauges = scenario.simulation.status(machine).gauges();
            return gauges.get("unindexed_fills") == 0 && gauges.get("indexed_fills") > 0;
        });
    }
}
