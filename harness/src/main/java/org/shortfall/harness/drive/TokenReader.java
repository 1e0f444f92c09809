package org.shortfall.harness.drive;

import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import org.shortfall.client.Consistency;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.workload.Source;
import org.shortfall.model.Answer;

/**
 * Reads an account at another site, and then at its own with the token that it was given there. The second answer must
 * be no older than the first, and the same if its tag is.
 */
final class TokenReader extends Actor {
    private static final long PAUSE_NS = Math.max(10_000_000, 10 * Stage.PACE_NS);

    TokenReader(Stage stage) {
        super(stage);
    }

    @Override
    void work() {
        SplittableRandom random = new SplittableRandom(stage.schedule().seed() + stage.siteIndex());
        try (ShortfallClient home = stage.openClient();
                ShortfallClient away = stage.openClient((stage.siteIndex() + 1) % Source.SITES)) {
            stage.clock().sleepUntil(0);
            while (stage.clock().nowNs() < stage.schedule().endNs()) {
                read(away, home, random.nextInt(stage.workload().accounts().count()));
                stage.clock().sleepUntil(stage.clock().nowNs() + PAUSE_NS);
            }
        } catch (CompletionException e) {
            check.failed(e);
        }
    }

    private void read(ShortfallClient away, ShortfallClient home, int account) {
        String name = stage.workload().accounts().name(account);
        Seen<Optional<Answer>> there = away.read(name, Consistency.SESSION).join();
        long askedNs = stage.clock().nowNs();
        Answer here =
                home.read(name, Consistency.after(there.token())).join().value().orElse(null);
        long nowNs = stage.clock().nowNs();
        meter.time(Measure.READ_WITH_FOREIGN_TOKEN, askedNs, nowNs);
        check.countFirst(here, nowNs);
        check.checkAndTellIfStale(account, here, nowNs);
        if (here != null && there.value().filter(first -> follows(here, first)).isEmpty()) {
            meter.wrongs().add("one site answered " + there.value() + ", and with its token another " + here);
        }
    }

    private static boolean follows(Answer second, Answer first) {
        return second.tag().position() > first.tag().position()
                || (second.tag().equals(first.tag()) && second.margin().equals(first.margin()));
    }
}
