package org.shortfall.ledger.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.ByteReader;

/** What the journal means at this position. */
public final class Versions implements Section {
    private record Migration(Version to, Runnable step) {}

    /** How a shard that already had data came to version 6: the version that it had until then, and the journal's time. */
    public record Upgrade(Version from, long timeNs) {
        /**
         * Whether release 0.4.0 or an earlier one last ran the shard. An operator has then confirmed with {@code --upgrade} that
         * every venue had logged out, that no reshard was under way, and that the day's statement was booked.
         */
        public boolean skippedVersion5() {
            return !from.has(Version.V5);
        }
    }

    /**
     * An activation that is under way.
     *
     * @param lastInputNs the time of the journal's last input before it, which in a recovery is that of the backup
     */
    public record Step(Version target, long lastInputNs) {}

    private final TagCounter progress;
    private final Effects effects;
    private final List<Migration> migrations = new ArrayList<>();
    private volatile Version active = Version.V1;
    private volatile @Nullable Upgrade upgrade;
    private long version7SinceNs;
    private Step step = new Step(Version.V1, 0);

    public Versions(TagCounter progress, Effects effects) {
        this.progress = progress;
        this.effects = effects;
    }

    /** May be called from any thread. */
    public Version active() {
        return active;
    }

    public boolean has(Version version) {
        return active.has(version);
    }

    public boolean has(RuleChange change) {
        return active.has(change);
    }

    /**
     * Empty before version 6, and in a cluster that began with it. It is set before the steps of {@link #onActivation} run, and a
     * new shard inherits its parent's. Any thread may call it.
     */
    public Optional<Upgrade> upgrade() {
        return Optional.ofNullable(upgrade);
    }

    /** When the shard was upgraded to version 7. It is 0 until then, and in a cluster that began with that. */
    public long version7SinceNs() {
        return version7SinceNs;
    }

    /** Only for the steps of {@link #onActivation}, while each version on the way to the target is active in turn. */
    public Step step() {
        return step;
    }

    public long position() {
        return progress.position();
    }

    /** The step runs once, at the position where {@code change} takes effect. A restored snapshot has had it. */
    public void onActivation(RuleChange change, Runnable step) {
        migrations.add(new Migration(change.since(), step));
    }

    /**
     * Activates a version. That can change figures, so it takes a journal position, which gives them a new tag. It
     * takes none if it is a repeat, as every new leader sends, or if the shard is new and has no figures.
     */
    public void activate(Version version) {
        Version before = active;
        if (before.has(version)) {
            return;
        }
        step = new Step(version, progress.timeNs());
        progress.dateByEntries();
        if (progress.position() > 0) {
            progress.nextInput();
            if (version.has(RuleChange.UPGRADES_ARE_RECORDED) && !before.has(RuleChange.UPGRADES_ARE_RECORDED)) {
                upgrade = new Upgrade(before, progress.timeNs());
            }
            if (version.has(Version.V7) && !before.has(Version.V7)) {
                version7SinceNs = progress.timeNs();
            }
        }
        // A migration expects the state of the version before its own, so none is skipped.
        for (Version next : Version.values()) {
            if (version.has(next) && !before.has(next)) {
                set(next);
                migrations.stream().filter(each -> each.to == next).forEach(each -> each.step.run());
            }
        }
    }

    private void set(Version version) {
        active = version;
        if (version.has(RuleChange.DATED_ENTRIES)) {
            progress.dateByEntries();
        }
        if (version.has(RuleChange.STEPS_BACK_ARE_COUNTED)) {
            progress.countStepsBack();
        }
        effects.activated(version);
    }

    @Override
    public Items freeze() {
        int number = active.number();
        Upgrade frozen = upgrade;
        long sinceNs = version7SinceNs;
        return new Items(has(RuleChange.STORED_VERSION) ? 1 : 0, (out, _) -> {
            out.varint(number);
            if (frozen != null) {
                out.varint(frozen.from.number()).i64(frozen.timeNs);
            }
            if (sinceNs != 0) {
                out.i64(sinceNs);
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        set(Activation.read(item).version());
        if (item.remaining() > Long.BYTES) {
            upgrade = new Upgrade(Activation.read(item).version(), item.i64());
        }
        version7SinceNs = item.remaining() > 0 ? item.i64() : 0;
    }
}
