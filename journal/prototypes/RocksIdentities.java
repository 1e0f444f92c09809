import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.*;

/**
 * The losing side of identity-store.md: StoreBench's work, done by RocksDB. Each batch of 500 new keys is looked up and then
 * written, with no write-ahead log, since the journal is one. Run it with rocksdbjni 10.10.1 on the class path:
 *
 * <pre>java -cp rocksdbjni.jar RocksIdentities.java FOLDER rising|random MILLIONS level|universal|hashed</pre>
 */
public class RocksIdentities {
    static final int BATCH = 500;
    static final int STEP = 10_000_000;
    static final byte[] DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ".getBytes();

    public static void main(String[] args) throws RocksDBException, IOException {
        RocksDB.loadLibrary();
        Options options = new Options()
                .setCreateIfMissing(true)
                .setMaxBackgroundJobs(4)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setWriteBufferSize(args[3].equals("level") ? 8 << 20 : 64 << 20)
                .setMaxWriteBufferNumber(6)
                .setMemtablePrefixBloomSizeRatio(0.1)
                .setMemtableWholeKeyFiltering(true)
                .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(24)));
        if (!args[3].equals("level")) {
            options.setCompactionStyle(CompactionStyle.UNIVERSAL);
        }
        if (args[3].equals("hashed")) {
            options.useFixedLengthPrefixExtractor(19)
                    .setAllowConcurrentMemtableWrite(false)
                    .setMemTableConfig(new HashLinkedListMemTableConfig().setBucketCount(1 << 20));
        }
        var threads = ManagementFactory.getThreadMXBean();
        WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
        List<byte[]> keys = new ArrayList<>();
        for (int row = 0; row < BATCH; row++) {
            keys.add(new byte[19]);
        }
        byte[] value = new byte[20];
        try (RocksDB db = RocksDB.open(options, args[0]); WriteBatch batch = new WriteBatch()) {
            for (long from = 0; from < Long.parseLong(args[2]) * 1_000_000; from += STEP) {
                long[] batchNs = new long[STEP / BATCH];
                long lookUpNs = 0;
                long othersNs = processCpuNs() - threads.getCurrentThreadCpuTime();
                for (int done = 0; done < batchNs.length; done++) {
                    for (int row = 0; row < BATCH; row++) {
                        makeKey(from + (long) done * BATCH + row, args[1].equals("rising"), keys.get(row));
                    }
                    long beforeNs = System.nanoTime();
                    if (db.multiGetAsList(keys).stream().anyMatch(found -> found != null)) {
                        throw new IllegalStateException("a new id was taken for a repeat");
                    }
                    lookUpNs += System.nanoTime() - beforeNs;
                    batch.clear();
                    for (byte[] key : keys) {
                        batch.put(key, value);
                    }
                    db.write(unlogged, batch);
                    batchNs[done] = System.nanoTime() - beforeNs;
                }
                Arrays.sort(batchNs);
                System.out.printf(
                        "%dM: an id %d ns (look-up %d), background %d ns; a batch p50 %d p99 %d max %d us; %s%n",
                        (from + STEP) / 1_000_000,
                        Arrays.stream(batchNs).sum() / STEP,
                        lookUpNs / STEP,
                        (processCpuNs() - threads.getCurrentThreadCpuTime() - othersNs) / STEP,
                        batchNs[batchNs.length / 2] / 1000,
                        batchNs[batchNs.length * 99 / 100] / 1000,
                        batchNs[batchNs.length - 1] / 1000,
                        Files.readAllLines(Path.of("/proc/self/status")).stream().filter(line -> line.startsWith("RssAnon")).toList());
            }
        }
    }

    static long processCpuNs() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** StoreBench's keys, with the ExecID moved ahead of the account, so that rising ids sort in order. */
    static void makeKey(long number, boolean rising, byte[] key) {
        long mixed = (number + 2) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
        mixed ^= mixed >>> 32;
        key[0] = (byte) (number % 6);
        long rest = rising ? number : mixed;
        for (int at = 13; at > 0; at--) {
            key[at] = DIGITS[(int) (rising ? rest % 10 : rest & 31)];
            rest = rising ? rest / 10 : rest >>> 5;
        }
        ByteBuffer.wrap(key).putShort(14, (short) mixed);
    }
}
