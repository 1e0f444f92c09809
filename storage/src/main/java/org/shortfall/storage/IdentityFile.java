package org.shortfall.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;

/** The text file that says what a folder is. */
record IdentityFile(FolderIdentity identity, Origin origin) {
    static final String NAME = "identity";
    private static final String FORMAT_LINE = "shortfall-data 1";
    private static final int MAX_BYTES = 4096;

    static IdentityFile read(Disk disk) {
        ByteBuffer bytes = ByteBuffer.allocate(MAX_BYTES);
        try (DiskFile file = disk.open(NAME)) {
            file.read(0, bytes);
        }
        String text = UTF_8.decode(bytes.flip()).toString();
        String body = text.substring(0, Math.max(0, text.lastIndexOf("checksum ")));
        if (body.isEmpty() || !text.equals(withChecksum(body))) {
            throw new DamagedFileException("The identity file in " + disk + " is damaged");
        }
        List<String> lines = body.lines().toList();
        if (!lines.getFirst().equals(FORMAT_LINE)) {
            throw new StorageException(
                    "%s has format '%s', but this version reads '%s'".formatted(disk, lines.getFirst(), FORMAT_LINE));
        }
        return new IdentityFile(
                new FolderIdentity(value(lines.get(1)), Integer.parseInt(value(lines.get(2))), value(lines.get(3))),
                Origin.valueOf(value(lines.get(4)).toUpperCase(Locale.ROOT)));
    }

    /** Reads the file, and refuses a folder that belongs to anyone else. */
    static IdentityFile readOwn(Disk disk, FolderIdentity owner) {
        IdentityFile found = read(disk);
        if (!found.identity.equals(owner)) {
            throw new StorageException("%s belongs to %s, not to %s".formatted(disk, found.identity, owner));
        }
        return found;
    }

    void write(Disk disk) {
        String body = String.join(
                "\n",
                FORMAT_LINE,
                "cluster " + identity.clusterId(),
                "shard " + identity.shard(),
                "node " + identity.node(),
                "origin " + origin.name().toLowerCase(Locale.ROOT),
                "");
        try (PendingFile file = new PendingFile(disk, NAME)) {
            file.append(ByteBuffer.wrap(withChecksum(body).getBytes(UTF_8)));
            file.publish();
        }
    }

    private static String withChecksum(String body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body.getBytes(UTF_8));
        return body + "checksum " + Long.toHexString(checksum.getValue()) + "\n";
    }

    private static String value(String line) {
        return line.substring(line.indexOf(' ') + 1);
    }
}
