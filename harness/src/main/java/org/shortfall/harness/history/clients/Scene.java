package org.shortfall.harness.history.clients;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallException;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.Site;
import org.shortfall.harness.drive.RunClock;
import org.shortfall.harness.history.judge.Availability;
import org.shortfall.harness.history.judge.Judge;
import org.shortfall.harness.history.judge.MinorityJudge;
import org.shortfall.harness.history.judge.ProbeBook;
import org.shortfall.harness.history.judge.Promise;
import org.shortfall.harness.history.judge.TickScript;
import org.shortfall.harness.history.judge.Violations;
import org.shortfall.model.Times;

/** What the checker's clients share. */
public record Scene(
        ClusterFolder folder,
        RunClock clock,
        Judge judge,
        MinorityJudge minority,
        Availability availability,
        OwnDelay ownDelay) {
    /** How long a call is tried. It is short, so that many calls end with their outcome unknown. */
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    public Scene(ClusterFolder folder, RunClock clock, Judge judge, MinorityJudge minority, Availability availability) {
        this(folder, clock, judge, minority, availability, new OwnDelay());
    }

    public ProbeBook book() {
        return judge.book();
    }

    public TickScript market() {
        return book().market();
    }

    public Violations findings() {
        return judge.findings();
    }

    public List<String> sites() {
        return folder.config().sites().stream().map(Site::name).toList();
    }

    public long nowNs() {
        long nowNs = clock.nowNs();
        ownDelay.onRunning(nowNs);
        return nowNs;
    }

    public void sleep(long durationNs) {
        clock.sleepUntil(nowNs() + durationNs);
    }

    public ClientOptions options(String site) {
        return ClientOptions.of(folder, site, folder.adminToken()).withTimeout(CALL_TIMEOUT);
    }

    /** When an age that the Java client has just handed over must have been true. */
    long justNowNs() {
        return ownDelay.earliestNs(nowNs());
    }

    /** Ends a piece of evidence. */
    String where(Object client) {
        return " (" + client + ", " + Times.toInstant(market().wallNs(nowNs())) + ")";
    }

    /** Empty if the call failed, which it may only do as unavailable. */
    <T> Optional<T> await(CompletableFuture<T> call, Object client) {
        try {
            return Optional.of(call.join());
        } catch (CompletionException e) {
            onFailure(e, client);
            return Optional.empty();
        }
    }

    void onFailure(Throwable failure, Object client) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        findings().count("calls refused or unanswered");
        findings()
                .require(
                        ShortfallException.is(ShortfallException.Reason.UNAVAILABLE, cause),
                        Promise.SOUND,
                        () -> cause + where(client));
    }

    void onMissing(String account, Object client) {
        findings().add(Promise.SAVED, account + " is said not to exist" + where(client));
    }
}
