package org.shortfall.harness.history.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.VoterConfig;

/** Damages the data folders of nodes that are not running. */
record Disks(ClusterFolder folder, Path backups, SplittableRandom random) {
    private static final int MOST_TORN_BYTES = 16_384;

    void empty(VoterConfig node) throws IOException {
        deleteFiles(folder.dataFolder(node));
    }

    /** The node may be paused, as for a snapshot of its volume. */
    void backUp(VoterConfig node) throws IOException {
        replaceFiles(folder.dataFolder(node), Files.createDirectories(backups.resolve(node.name())));
    }

    void restore(VoterConfig node) throws IOException {
        replaceFiles(backups.resolve(node.name()), folder.dataFolder(node));
    }

    /** Overwrites the end of what was written last with zeros or noise, whether or not it had been synced. */
    void tearTail(VoterConfig node) throws IOException {
        damageNewest(node, "journal-\\d+", (bytes, written) -> {
            byte[] torn = new byte[random.nextInt(1, Math.min(written, MOST_TORN_BYTES) + 1)];
            if (random.nextBoolean()) {
                random.nextBytes(torn);
            }
            System.arraycopy(torn, 0, bytes, written - torn.length, torn.length);
        });
    }

    void flipJournalBit(VoterConfig node) throws IOException {
        damageNewest(node, "journal-\\d+", this::flipBit);
    }

    void flipSnapshotBit(VoterConfig node) throws IOException {
        damageNewest(node, "snapshot-[^.]+", this::flipBit);
    }

    void flipIndexBit(VoterConfig node) throws IOException {
        List<Path> files = new ArrayList<>(indexFiles(node));
        Collections.shuffle(files, random);
        damageFirstWritten(files, this::flipBit);
    }

    void loseIndexFiles(VoterConfig node) throws IOException {
        for (Path file : indexFiles(node)) {
            if (random.nextBoolean()) {
                Files.delete(file);
            }
        }
    }

    /** Padding is zeros, and a flip there would prove nothing. */
    private void flipBit(byte[] bytes, int written) {
        int at = random.nextInt(written);
        while (bytes[at] == 0) {
            at++;
        }
        bytes[at] = (byte) (bytes[at] ^ (1 << random.nextInt(Byte.SIZE)));
    }

    private void damageNewest(VoterConfig node, String names, BiConsumer<byte[], Integer> damage) throws IOException {
        List<Path> newestFirst = files(folder.dataFolder(node), 1).stream()
                .filter(file -> file.getFileName().toString().matches(names))
                .sorted(Comparator.comparingLong((Path file) -> file.toFile().lastModified())
                        .reversed())
                .toList();
        damageFirstWritten(newestFirst, damage);
    }

    /** The damage is given a file's bytes, and how many come before its trailing zeros. */
    private static void damageFirstWritten(List<Path> files, BiConsumer<byte[], Integer> damage) throws IOException {
        for (Path file : files) {
            byte[] bytes = Files.readAllBytes(file);
            int written = bytes.length;
            while (written > 0 && bytes[written - 1] == 0) {
                written--;
            }
            if (written > 0) {
                damage.accept(bytes, written);
                Files.write(file, bytes);
                return;
            }
        }
    }

    private static void replaceFiles(Path from, Path to) throws IOException {
        deleteFiles(to);
        for (Path file : files(from, Integer.MAX_VALUE)) {
            Path copy = to.resolve(from.relativize(file));
            Files.createDirectories(copy.getParent());
            Files.copy(file, copy);
        }
    }

    private static void deleteFiles(Path folder) throws IOException {
        try (Stream<Path> entries = Files.walk(folder)) {
            for (Path entry : entries.skip(1).toList().reversed()) {
                Files.delete(entry);
            }
        }
    }

    private List<Path> indexFiles(VoterConfig node) throws IOException {
        return files(folder.dataFolder(node).resolve("fill-index"), 1);
    }

    private static List<Path> files(Path folder, int depth) throws IOException {
        try (Stream<Path> entries = Files.walk(folder, depth)) {
            return entries.filter(Files::isRegularFile).toList();
        }
    }
}
