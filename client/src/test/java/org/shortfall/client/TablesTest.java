package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.NameSpace;

class TablesTest {
    @Test
    void anAnswerIsRememberedOnlyWhileAnOlderOneCanArrive() {
        LatestAnswers latest = new LatestAnswers();
        latest.inOrder(answer("A", 20), 0);
        LongStream.range(0, LatestAnswers.MIN_SCANNED).forEach(i -> latest.inOrder(answer("B" + i, 10), 0));
        latest.forgetUpTo(10);
        assertThat(latest.size()).isEqualTo(1);
        assertThat(latest.inOrder(answer("A", 15), 7_000_000))
                .isEqualTo(answer("A", 20).agedBy(7));
        assertThat(latest.inOrder(answer("A", 19), 8_000_000))
                .isEqualTo(answer("A", 20).agedBy(8));
        assertThat(latest.inOrder(answer("A", 21), 9_000_000)).isEqualTo(answer("A", 21));
        latest.forgetUpTo(21);
        assertThat(latest.size()).isZero();
    }

    @Test
    void namesPastAFullDictionaryTravelAsLiterals() {
        Dictionary dictionary = new Dictionary(1);
        List<String> names = List.of("X", "Y", "X", "Z");
        int[] refs = names.stream()
                .mapToInt(name -> dictionary.ref(NameSpace.INSTRUMENT, name))
                .toArray();
        FeedMessage.Ticks ticks = PublishCall.ticks(refs, names::get, new long[4], new long[4]);
        assertThat(refs).containsExactly(0, -1, 0, -2);
        assertThat(ticks.literals()).containsExactly("Y", "Z");
    }

    @Test
    void aTickKeptWhileTheClockWasFastDoesNotHideLaterOnes() {
        TickTable table = new TickTable();
        table.allowUpTo(5000);
        table.put("X", 1, 5000);
        table.completeTo(5000);
        table.put("X", 2, 100);
        assertThat(table.price(0)).isEqualTo(1);

        table.allowUpTo(200);
        table.put("X", 3, 150);
        table.completeTo(150);
        assertThat(table.price(0)).isEqualTo(3);
        assertThat(table.watermarkNs()).isEqualTo(150);
    }

    private static Answer answer(String account, long position) {
        Margin margin = new Margin(BigDecimal.valueOf(position), BigDecimal.ZERO, false, false);
        return new Answer(account, margin, new Tag(1, position, 0), 1, false);
    }
}
