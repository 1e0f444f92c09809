package org.shortfall.ledger.core;

import java.util.ArrayList;
import java.util.List;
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

    private final TagCounter progress;
    private final Effects effects;
    private final List<Migration> migrations = new ArrayList<>();
    private volatile Version active = Version.V1;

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
        progress.dateByEntries();
        if (progress.position() > 0) {
            progress.nextInput();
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
        return new Items(has(RuleChange.STORED_VERSION) ? 1 : 0, (out, _) -> out.varint(number));
    }

    @Override
    public void restore(ByteReader item) {
        set(Activation.read(item).version());
    }
}
