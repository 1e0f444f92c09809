package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.service.AnswerRows;

class TablesTest {
    @Test
    void anOlderAnswerIsReplacedByTheLatestGivenAndAged() {
        LatestAnswers latest = new LatestAnswers();
        assertThat(inOrder(latest, 5000, answer("A", 20), 0)).isEqualTo(answer("A", 20));
        assertThat(inOrder(latest, 1, answer("B", 10), 0)).isEqualTo(answer("B", 10));

        assertThat(inOrder(latest, 5000, answer("A", 15), 7_000_000))
                .isEqualTo(answer("A", 20).agedBy(7));
        assertThat(inOrder(latest, 5000, answer("A", 19), 8_000_000))
                .isEqualTo(answer("A", 20).agedBy(8));
        assertThat(inOrder(latest, 5000, answer("A", 18), -3_000_000)).isEqualTo(answer("A", 20));
        assertThat(inOrder(latest, 5000, answer("A", 21), 9_000_000)).isEqualTo(answer("A", 21));
    }

    @Test
    void namesKeepTheirNumbersThroughGrowthAndCollisions() {
        NameNumbers numbers = new NameNumbers();
        // "Aa" and "BB" have the same hash, and the empty name's is zero.
        List<String> names = IntStream.range(0, 5000)
                .mapToObj(i -> i == 0 ? "" : (i % 2 == 0 ? "Aa" : "BB") + i / 2)
                .toList();
        for (String name : names) {
            assertThat(numbers.find(name)).isEqualTo(NameNumbers.UNKNOWN);
            numbers.add(name);
        }

        assertThat(names.stream().mapToInt(numbers::find).toArray())
                .isEqualTo(IntStream.range(0, 5000).toArray());
    }

    @Test
    void accountsPastAFullDictionaryAreNumberedButGetNoReference() {
        Dictionary dictionary = new Dictionary(1);

        assertThat(Stream.of("A", "B", "A", "B").map(dictionary::accountNumber)).containsExactly(0, 1, 0, 1);
        assertThat(dictionary.refOf(NameSpace.ACCOUNT, 0)).isZero();
        assertThat(dictionary.refOf(NameSpace.ACCOUNT, 1)).isEqualTo(Dictionary.FULL);
    }

    @Test
    void aNewGenerationGivesBackTheRoomOfInstrumentsAlone() {
        Dictionary dictionary = new Dictionary(1);
        dictionary.accountNumber("A");
        dictionary.ref(NameSpace.INSTRUMENT, "EXPIRED");
        dictionary.follow(0);
        assertThat(dictionary.ref(NameSpace.INSTRUMENT, "NEW")).isEqualTo(Dictionary.FULL);

        dictionary.follow(1);
        assertThat(dictionary.ref(NameSpace.INSTRUMENT, "NEW")).isZero();
        assertThat(dictionary.find(NameSpace.INSTRUMENT, "EXPIRED")).isEqualTo(NameNumbers.UNKNOWN);
        assertThat(dictionary.find(NameSpace.ACCOUNT, "A")).isZero();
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

    private static Answer inOrder(LatestAnswers latest, int number, Answer answer, long valuedNs) {
        AnswerRows rows = AnswerRows.of(null, answer);
        latest.putInOrder(rows, new int[] {NameNumbers.UNKNOWN, number}, valuedNs);
        return rows.answer(1, answer.account());
    }

    private static Answer answer(String account, long position) {
        Margin margin = new Margin(BigDecimal.valueOf(position), BigDecimal.ZERO, false, false);
        return new Answer(account, margin, new Tag(1, position, 0), 1, false);
    }
}
