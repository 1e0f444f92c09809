package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.model.Outcome.SAVED;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.shortfall.model.Input;
import org.shortfall.protocol.Records;

/** Comparing each of these with all the others takes several minutes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CollidingNamesTest {
    private static final int PAIRS = 17;

    @Test
    void fillsOfUndefinedAccounts() {
        send(number -> fill(number, name(number), "ACME", 1, 1));
    }

    @Test
    void executionsInAnUndefinedInstrument() {
        send(number -> Executions.execution(name(number), "ACME", 1, 1));
    }

    @Test
    void bustsOfTradesThatHaveNotCome() {
        send(number -> Executions.bust("B" + number, name(number)));
    }

    private static void send(IntFunction<Input> input) {
        List<Input> inputs = IntStream.range(0, 1 << PAIRS).mapToObj(input).toList();
        Rig rig = new Rig(1, 1);
        for (int from = 0; from < inputs.size(); from += 1024) {
            assertThat(rig.apply(new Records(from, inputs.subList(from, from + 1024)))
                            .outcomes())
                    .containsOnly(SAVED);
        }
    }

    /** All have one hash. */
    private static String name(int number) {
        return IntStream.range(0, PAIRS)
                .mapToObj(bit -> (number >> bit & 1) == 0 ? "Aa" : "BB")
                .collect(Collectors.joining());
    }
}
