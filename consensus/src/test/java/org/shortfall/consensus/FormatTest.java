package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.shortfall.consensus.Message.Notice;

class FormatTest {
    private static final Entry ENTRY = new Entry(300, 7, new byte[] {1, 2, 3});
    private static final List<LogRecord> RECORDS = List.of(
            new LogRecord.Appended(ENTRY, 298),
            new LogRecord.HardState(7, true),
            new LogRecord.CommitMark(1L << 40),
            new LogRecord.Reset(5));
    private static final List<Envelope> ENVELOPES = List.<Message>of(
                    new Message.Hello(
                            -1,
                            2,
                            3,
                            true,
                            Trust.DAMAGED,
                            true,
                            new PairState(4, new LogEnd(7, 300), 5, true, false, true)),
                    new Message.PreVote(8, new LogEnd(7, 300), Trust.UNVERIFIED, true, false),
                    new Message.Vote(new LogEnd(7, 300), 298, Trust.VERIFIED),
                    new Message.Append(new LogEnd(6, 299), 298, 1, List.of(ENTRY)),
                    new Notice(298, 299),
                    new Message.Heartbeat(new Notice(298, 299), 1, 2, 3, 4),
                    new Message.SnapshotOffer(new Snapshot(1, 2, 3, 4), 5),
                    new Message.Ack(1, 2, 3, 4, 5, 6, Message.Stage.FIT_TO_LEAD, true),
                    new Message.ChunkRequest(1, 2, 3),
                    new Message.Chunk(1, 2, new byte[] {9}))
            .stream()
            .map(message -> new Envelope(0x1122334455667788L, 7, message))
            .toList();

    @Test
    void recordsMatchTheGoldenFile() throws IOException {
        List<byte[]> golden = golden("records-v1.hex");
        assertThat(RECORDS).map(LogRecord::encode).containsExactlyElementsOf(golden);
        assertThat(golden)
                .map(bytes -> LogRecord.decode(ByteBuffer.wrap(bytes)))
                .usingRecursiveComparison()
                .isEqualTo(RECORDS);
        assertThat(golden).map(StartState::isHardState).containsExactly(false, true, false, false);
    }

    @Test
    void messagesMatchTheGoldenFile() throws IOException {
        List<byte[]> golden = golden("messages-v2.hex");
        assertThat(ENVELOPES)
                .map(envelope -> WireWriter.join(envelope.encode()))
                .containsExactlyElementsOf(golden);
        assertThat(golden)
                .map(bytes -> Envelope.decode(ByteBuffer.wrap(bytes)))
                .usingRecursiveComparison()
                .isEqualTo(ENVELOPES);
    }

    @Test
    void fencesKeepTheirForm() {
        Fences fences = new Fences(
                List.of(new Incarnation(1, 2), Incarnation.NONE, new Incarnation(300, -1)),
                List.of(0L, 0L, 3L),
                Map.of(5L, new UUID(6, 7)));
        String stored = "010200000000000000" + "000000000000000000" + "ac02ffffffffffffffff" + "000003" + "0105"
                + "0600000000000000" + "0700000000000000";
        LogRecord record = new LogRecord.HardState(7, true, fences);
        Envelope greeting = new Envelope(
                1,
                7,
                new Message.Hello(
                        -1,
                        2,
                        3,
                        true,
                        Trust.DAMAGED,
                        true,
                        PairState.NONE,
                        new Message.Provenance(fences, 5, true, false)));

        assertThat(HexFormat.of().formatHex(record.encode())).isEqualTo("140701" + stored);
        assertThat(LogRecord.decode(ByteBuffer.wrap(record.encode()))).isEqualTo(record);
        assertThat(StartState.isHardState(record.encode())).isTrue();
        byte[] sent = WireWriter.join(greeting.encode());
        assertThat(HexFormat.of().formatHex(sent)).startsWith("2e").endsWith(stored + "050100");
        assertThat(Envelope.decode(ByteBuffer.wrap(sent))).isEqualTo(greeting);
    }

    @Test
    void malformedBytesAreRefusedByName() {
        byte[] record = RECORDS.getFirst().encode();
        for (int length = 0; length < record.length; length++) {
            assertRefused(Arrays.copyOf(record, length), "cut short");
        }
        assertRefused(Arrays.copyOf(record, record.length + 1), "left over");
        assertRefused(new byte[] {0x20}, "version is 2");
        assertRefused(new byte[] {0x1f}, "unknown kind");
        assertRefused(HexFormat.of().parseHex("12ffffffffffffffffff01"), "too large");
    }

    private static void assertRefused(byte[] bytes, String cause) {
        assertThatThrownBy(() -> LogRecord.decode(ByteBuffer.wrap(bytes)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(cause);
    }

    private static List<byte[]> golden(String name) throws IOException {
        try (InputStream in = FormatTest.class.getResourceAsStream("/" + name)) {
            return new String(in.readAllBytes(), StandardCharsets.US_ASCII)
                    .lines()
                    .map(line -> HexFormat.of().parseHex(line.replace(" ", "")))
                    .toList();
        }
    }
}
