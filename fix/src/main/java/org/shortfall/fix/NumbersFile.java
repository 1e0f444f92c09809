package org.shortfall.fix;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.shortfall.fix.Bookmark.Landmark;
import quickfix.FileUtil;
import quickfix.SessionID;

/** A session's numbers on disk: one checksummed record, rewritten in place. */
class NumbersFile {
    private static final int CHECKED_BYTES = 4 * Integer.BYTES + Long.BYTES + 1;
    private static final int BYTES = CHECKED_BYTES + Integer.BYTES;

    /** Release 0.1.0 kept the numbers in the engine's own files. */
    private static final List<String> ENGINE_FILES =
            List.of("senderseqnums", "targetseqnums", "session", "header", "body");

    /** @param nextOut the number of the next message that the cluster sends */
    record Content(int nextOut, Bookmark bookmark) {}

    private final Path folder;
    private final Path path;
    private final String engineName;
    private boolean written;

    NumbersFile(Path folder, SessionID session) {
        this.folder = folder;
        path = folder.resolve(session.getTargetCompID() + "@" + session.getSenderCompID() + ".numbers");
        engineName = FileUtil.sessionIdFileName(session);
    }

    Path path() {
        return path;
    }

    /** Throws if the file is damaged. */
    Content read() throws IOException {
        if (Files.notExists(path)) {
            return Files.exists(engineFile("targetseqnums")) ? readEngineFiles() : new Content(1, Bookmark.NEW);
        }
        try (InputStream in = Files.newInputStream(path)) {
            ByteBuffer bytes = ByteBuffer.wrap(in.readNBytes(BYTES));
            if (bytes.limit() < BYTES || bytes.getInt(CHECKED_BYTES) != checksum(bytes)) {
                throw new IOException("its checksum is wrong");
            }
            return new Content(
                    bytes.getInt(),
                    new Bookmark(
                            bytes.getInt(),
                            bytes.getInt(),
                            new Landmark(bytes.getInt(), bytes.getLong()),
                            bytes.get() != 0));
        }
    }

    void write(Content content) throws IOException {
        Bookmark bookmark = content.bookmark;
        ByteBuffer bytes = ByteBuffer.allocate(BYTES)
                .putInt(content.nextOut)
                .putInt(bookmark.firstMissing())
                .putInt(bookmark.next())
                .putInt(bookmark.landmark().number())
                .putLong(bookmark.landmark().fingerprint())
                .put((byte) (bookmark.loggedOut() ? 1 : 0));
        bytes.putInt(checksum(bytes)).flip();
        Files.createDirectories(folder);
        try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
            while (bytes.hasRemaining()) {
                file.write(bytes);
            }
            file.force(false);
        }
        if (!written) {
            for (String suffix : ENGINE_FILES) {
                Files.deleteIfExists(engineFile(suffix));
            }
            written = true;
        }
    }

    /** They name no report to check the sequence by, and a whole resend could reach past the kept trade dates. */
    private Content readEngineFiles() throws IOException {
        int next = readEngineNumber("targetseqnums");
        return new Content(readEngineNumber("senderseqnums"), new Bookmark(next, next, new Landmark(next, 0), true));
    }

    private int readEngineNumber(String suffix) throws IOException {
        try (DataInputStream in = new DataInputStream(Files.newInputStream(engineFile(suffix)))) {
            String digits = in.available() == 0 ? "1" : in.readUTF();
            if (!digits.matches("[1-9]\\d{0,8}")) {
                throw new IOException(engineFile(suffix) + " holds no number");
            }
            return Integer.parseInt(digits);
        }
    }

    private Path engineFile(String suffix) {
        return folder.resolve(engineName + "." + suffix);
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.slice(0, CHECKED_BYTES));
        return (int) crc.getValue();
    }
}
