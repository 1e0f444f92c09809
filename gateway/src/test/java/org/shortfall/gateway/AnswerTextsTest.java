package org.shortfall.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

class AnswerTextsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 500, 100_000})
    void aSharedTextIsWhatEncodingTheAgedAnswerGives(int roomInBytes) throws IOException {
        Tag tag = new Tag(1, 2, 3);
        Answer fresh = new Answer(
                "é,\"price_age_ms\":1", new Margin(BigDecimal.ONE, BigDecimal.TEN, false, false), tag, 9, false);
        Answer ageless = Answer.ofThePast("B", fresh.margin(), tag);
        Semaphore room = new Semaphore(roomInBytes);
        AnswerTexts texts = new AnswerTexts(List.of(fresh), List.of(ageless), room);
        for (long waitedMs : new long[] {0, 241, 242, 1, 20_000}) {
            for (int row = 0; row < texts.size(); row++) {
                ByteArrayOutputStream out = new ByteArrayOutputStream();
                texts.writeOpen(row, waitedMs, out);
                assertThat(out.toString(UTF_8) + "}")
                        .isEqualTo(new String(Json.encode(texts.answer(row).agedBy(waitedMs)), UTF_8));
            }
        }
        texts.release();
        assertThat(room.availablePermits()).isEqualTo(roomInBytes);
    }
}
