package org.shortfall.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.ListedDirectory;
import org.shortfall.protocol.service.CataloguePart;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.TermsNews;

/**
 * A copy of the cluster's instruments, for a gateway to read names by. It is never trusted for being recent: a message
 * is read only once the leader has said, since it came, whether anything has changed. Safe on any thread.
 */
public final class ClusterDirectory {
    /** The whole is fetched again if names changed while it was read. A long run of changes must not hold up fills. */
    private static final int MOST_FETCHES = 3;

    /** Each batch waits for an answer while the copy is another shard's. */
    private static final long AWAY_NS = Duration.ofMinutes(1).toNanos();

    /** It has all that the shard had done before this position. */
    private record Copy(int shard, long position, ListedDirectory directory) {
        static Copy empty(int shard) {
            return new Copy(shard, 0, Directory.of(List.of(), Map.of(), List.of()));
        }
    }

    /** One answer serves all the messages that had come before it was asked for. */
    private record Confirmed(long askedNs, Directory directory) {}

    private final ShortfallClient client;
    private final int ownShard;

    private volatile Copy copy;
    private long turnedNs;

    private volatile @Nullable Confirmed confirmed;

    public ClusterDirectory(ShortfallClient client, int ownShard) {
        this.client = client;
        this.ownShard = ownShard;

        copy = Copy.empty(ownShard);
    }

    /**
     * The instruments with every change that was saved before this {@link System#nanoTime}. It is the same object for as long as nothing changes.
     *
     * @throws CompletionException if the cluster had to be asked, and could not be
     */
    public Directory asOf(long timeNs) {
        Confirmed last = confirmed;
        if (last != null && last.askedNs - timeNs > 0) {
            return last.directory;
        }
        long askedNs = System.nanoTime();
        Directory directory = checked();
        confirmed = new Confirmed(askedNs, directory);
        return directory;
    }

    /** The copy as it is, which may lack any change. It never waits. */
    public Directory lastKnown() {
        return copy.directory;
    }

    private Directory checked() {
        Copy asked = copy.shard == ownShard ? copy : turnBackIfDue();
        try {
            return List.of().equals(ask(asked).join().defined()) ? asked.directory : update();
        } catch (CompletionException e) {
            turnFrom(asked.shard);
            throw e;
        }
    }

    private synchronized Directory update() {
        TermsNews news = ask(copy).join();
        for (int fetches = 0; news.defined() == null && fetches < MOST_FETCHES; fetches++) {
            copy = new Copy(copy.shard, news.position(), fetch(copy.shard));
            news = ask(copy).join();
            if (news.position() == copy.position) {
                break;
            }
        }
        List<Instrument> defined = news.defined();
        if (defined != null && news.position() >= copy.position) {
            copy = new Copy(copy.shard, news.position(), copy.directory.with(defined));
        }
        return copy.directory;
    }

    /** A node may have no room to send them all at once. Whatever changes meanwhile is in the next news. */
    private ListedDirectory fetch(int shard) {
        CataloguePart first = part(shard, 0);
        List<Instrument> all = new ArrayList<>(first.catalogue().instruments());
        CataloguePart latest = first;
        for (int next = 1; !latest.isLast(); next++) {
            latest = part(shard, next);
            all.addAll(latest.catalogue().instruments());
        }
        return Directory.of(all, first.catalogue().aliases(), first.catalogue().past());
    }

    private CataloguePart part(int shard, int number) {
        return client.query(shard, new Query.InstrumentsPart(number), Consistency.CONFIRMED)
                .join()
                .value();
    }

    private CompletableFuture<TermsNews> ask(Copy about) {
        return client.query(about.shard, new Query.TermsSince(about.position), Consistency.CONFIRMED)
                .thenApply(Seen::value);
    }

    /** Every shard has the terms, so one that is down holds up no other's fills. Its positions mean nothing to the next. */
    private synchronized void turnFrom(int shard) {
        int next = shard % client.cluster().shardCount() + 1;
        if (copy.shard == shard && next != shard) {
            copy = Copy.empty(next);
            turnedNs = System.nanoTime();
        }
    }

    private synchronized Copy turnBackIfDue() {
        if (copy.shard != ownShard && System.nanoTime() - turnedNs > AWAY_NS) {
            copy = Copy.empty(ownShard);
        }
        return copy;
    }
}
