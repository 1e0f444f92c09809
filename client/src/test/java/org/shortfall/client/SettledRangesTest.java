package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Fill;
import org.shortfall.model.Outcome;
import org.shortfall.model.SettledRange;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;

class SettledRangesTest {
    private final SettledRanges settled = new SettledRanges(2);

    @Test
    void aNumberThatGoesToASecondShardIsSettledFirst() {
        LongStream.range(5, 8).forEach(number -> settled.add(1, "venue", number));
        Fill again = new Fill("venue", 6, "A", "", "ACME", 1, 1, 0);
        assertThat(settled.takeBefore(again, _ -> 1)).isEmpty();
        assertThat(settled.takeBefore(new Fill("venue", 4, "A", "", "ACME", 1, 1, 0), _ -> 2))
                .isEmpty();
        assertThat(settled.takeBefore(again, _ -> 2)).containsExactly(new SettledRange("venue", 5, 7));
        assertThat(settled.takeBefore(again, _ -> 2)).isEmpty();
    }

    @Test
    void aRunThatOneOfAGroupHasTakenIsStillSettledFirstByAnother() {
        List<SettledRanges> group = SettledRanges.group(2, 2);
        Records cash = new Records(
                1, Records.UNSTAMPED, false, List.of(new CashMovement("venue", 6, "A", BigDecimal.TEN, "USD")));
        group.getFirst().add(1, cash, new Outcome[] {Outcome.SAVED}, new Dictionary(1));

        assertThat(group)
                .allSatisfy(each -> assertThat(each.takeBefore("venue", 6, "B", _ -> 2))
                        .containsExactly(new SettledRange("venue", 6, 6)));
    }

    @Test
    void fullPagesGoAtOnceAndTheRestWhenIdle() {
        List<Long> numbers = new ArrayList<>(LongStream.range(1, 5000).boxed().toList());
        Collections.shuffle(numbers, new Random(1));
        numbers.forEach(number -> settled.add(1, "venue", number));

        assertThat(settled.take()).containsExactly(new SettledRange("venue", 1024, 4095));
        assertThat(takeUntilIdle())
                .containsExactly(new SettledRange("venue", 1, 1023), new SettledRange("venue", 4096, 4999));
    }

    @Test
    void aRefusedNumberIsLeftOutAndSoIsAShortRun() {
        Dictionary dictionary = new Dictionary(1);
        Postings fills = new Postings(Postings.Type.FILLS, 0);
        LongStream.range(0, 100)
                .forEach(i -> fills.addFill(dictionary.ref(NameSpace.SOURCE, "venue"), i, 0, 0, 0, 1, 1, 1));
        Outcome[] outcomes = new Outcome[100];
        Arrays.fill(outcomes, Outcome.SAVED);
        outcomes[10] = Outcome.DUPLICATE;
        outcomes[90] = Outcome.REFUSED;
        settled.add(1, fills, outcomes, dictionary);

        assertThat(takeUntilIdle()).containsExactly(new SettledRange("venue", 0, 89));
    }

    @Test
    void scatteredNumbersTakeBoundedRoom() {
        LongStream.range(0, SettledRanges.MAX_PAGES).forEach(page -> settled.add(1, "venue", page << 20));
        LongStream.range(0, 2048).forEach(number -> settled.add(1, "late", number));
        assertThat(takeUntilIdle()).isEmpty();

        LongStream.range(0, 2048).forEach(number -> settled.add(1, "later", number));
        assertThat(settled.take()).containsExactly(new SettledRange("later", 0, 2047));
    }

    private List<SettledRange> takeUntilIdle() {
        List<SettledRange> all = new ArrayList<>();
        for (int round = 0; round <= SettledRanges.IDLE_ROUNDS; round++) {
            all.addAll(settled.take());
        }
        return all;
    }
}
