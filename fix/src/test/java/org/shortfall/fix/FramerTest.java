package org.shortfall.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.cluster.FixSession;

class FramerTest {
    private static final String MESSAGE = RawVenue.frame(FixSession.of("v", "4.4", "V"), 1, "0", "58=8=FIX.4.4|");

    private static List<Object> cut(String text, int piece) {
        List<Object> found = new ArrayList<>();
        Framer framer = new Framer(new Framer.Listener() {
            @Override
            public boolean isOpen() {
                return !found.contains("too long");
            }

            @Override
            public void onFramed(Object message) {
                if (message instanceof ReportRun run) {
                    for (int i = 0; i < run.messages().size(); i++) {
                        found.add(new FixEnvelope(
                                run.messages().get(i), i == 0 ? "first" : "next", run.firstNumber() + i));
                    }
                } else {
                    found.add(message);
                }
            }

            @Override
            public void onNoMessage() {
                found.add("none");
            }

            @Override
            public void onTooLong() {
                found.add("too long");
            }
        });
        byte[] bytes = text.getBytes(ISO_8859_1);
        for (int at = 0; at < bytes.length; at += piece) {
            framer.take(Unpooled.wrappedBuffer(bytes, at, Math.min(piece, bytes.length - at)));
        }
        return found;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1000})
    void whatIsNoMessageIsPassedOverHoweverTheBytesArrive(int piece) {
        for (String length : List.of("", "0", "-1", "5x", "20", "90")) {
            String wrong = MESSAGE.replaceFirst("9=\\d+", "9=" + length);
            assertThat(cut(MESSAGE + wrong + MESSAGE + MESSAGE, piece))
                    .containsExactly(MESSAGE, "none", MESSAGE, MESSAGE);
        }
    }

    @Test
    void aRunHasOnlySoundReportsOfOneSenderWithConsecutiveNumbers() {
        FixSession venue = FixSession.of("v", "4.4", "V");
        List<Object> expected = List.of(
                report(venue, 2, "first"),
                report(venue, 3, "next"),
                report(venue, 5, "first"),
                report(venue, 6, "next"),
                report(venue, 7, "").text().replace("17=X", "17=Y"),
                report(venue, 8, "first"),
                MESSAGE,
                report(venue, 9, "first"),
                report(FixSession.of("v", "4.4", "VV"), 10, "first"),
                report(venue, 11, "first"),
                new FixEnvelope(
                        report(venue, 12, "").text().replace("4.4", "4.2").replace("17=X", "17=Z"), "first", 12),
                report(venue, 0, "").text());
        String text = expected.stream()
                .map(each -> each instanceof FixEnvelope report ? report.text() : (String) each)
                .collect(Collectors.joining());

        assertThat(cut(text, text.length())).isEqualTo(expected);
    }

    private static FixEnvelope report(FixSession session, int number, String placeInRun) {
        return new FixEnvelope(
                RawVenue.frame(session, number, "8", "17=X|58=" + "\u00ff".repeat(number == 3 ? 3000 : number) + "|"),
                placeInRun,
                number);
    }

    @ParameterizedTest
    @ValueSource(strings = {"262144", "2147483648", "4294967266", "18446744073709551586"})
    void aLengthPastTheLimitIsRefusedAsItIsRead(String length) {
        assertThat(cut(MESSAGE + "8=FIX.4.4\0019=" + length + "\001" + MESSAGE, 1000))
                .containsExactly(MESSAGE, "too long");
    }
}
