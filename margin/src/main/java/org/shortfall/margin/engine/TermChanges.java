package org.shortfall.margin.engine;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;
import org.shortfall.margin.rules.Membership;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.RuleChange;

/** Changes anything about an instrument but its mark, and has the {@link Engine} redo no more than that change affects. */
final class TermChanges {
    private final Engine engine;
    private final ByInstrument index;
    private final Instruments instruments;

    private record Held(int account, int instrument, BigDecimal quantity) {}

    private record Leg(Exposure holder, int instrument) {}

    TermChanges(Engine engine) {
        this.engine = engine;
        index = engine.index();
        instruments = index.instruments();
    }

    /** Defines an instrument, or changes its terms. */
    void define(int instrument, Terms terms) {
        Terms old = instruments.isDefined(instrument) ? instruments.terms(instrument) : null;
        int oldClass = old == null ? instrument : old.namedClass(instrument);
        int newClass = terms.namedClass(instrument);
        Membership oldClassWasIn = instruments.groupOf(oldClass);
        Membership newClassWasIn = instruments.groupOf(newClass);
        if (old == null) {
            instruments.define(instrument, terms);
            index.makeRoom();
        } else if (old.isHeldAlike(terms)) {
            recountUses(instrument, old.feed() != terms.feed(), () -> instruments.define(instrument, terms));
            index.termsChanged(instrument);
            if (!old.isStressedAlike(terms)) {
                rejoin(engine.withOptions(instrument), true);
            }
        } else {
            relist(engine.withOptions(instrument), () -> instruments.define(instrument, terms));
        }
        if (!Objects.equals(oldClassWasIn, instruments.groupOf(oldClass))) {
            regroup(oldClass);
        }
        if (newClass != oldClass && !Objects.equals(newClassWasIn, instruments.groupOf(newClass))) {
            regroup(newClass);
        }
    }

    /** A group or an offset concerns only the nets that stress the class. The rest of the group is left alone. */
    private void regroup(int riskClass) {
        IntHashSet members = new IntHashSet();
        instruments.namedIn(riskClass).forEachInt(named -> members.addAll(engine.withOptions(named)));
        rejoin(members, false);
    }

    /** Takes the positions in these instruments out of their nets, and puts them in those that the terms now call for. */
    private void rejoin(Collection<Integer> affected, boolean pairedToo) {
        List<Leg> legs = new ArrayList<>();
        for (int instrument : affected) {
            engine.holdersOf(instrument).forEachInt(account -> {
                Exposure holder = engine.followed(account);
                if (pairedToo || !FamilyKeys.isPaired(holder.entries().familyOf(instrument))) {
                    legs.add(new Leg(holder, instrument));
                }
            });
        }
        legs.forEach(leg -> leg.holder.entries().leaveNet(leg.instrument));
        affected.forEach(index.families()::forget);
        legs.forEach(leg -> leg.holder.entries().joinNet(leg.instrument, leg.holder.isWide(leg.instrument)));
    }

    void setOverridden(int instrument, boolean overridden) {
        recountUses(instrument, true, () -> instruments.setOverridden(instrument, overridden));
        index.termsChanged(instrument);
    }

    /** For a change to where an instrument's mark comes from, which each account that uses it keeps count of. */
    private void recountUses(int instrument, boolean isNeeded, Runnable change) {
        IntArrayList users = new IntArrayList();
        if (isNeeded) {
            users.addAll(engine.holdersOf(instrument));
            instruments.optionsOn(instrument).forEachInt(option -> users.addAll(engine.holdersOf(option)));
        }
        users.forEachInt(account -> engine.followed(account).countSource(instrument, -1));
        change.run();
        users.forEachInt(account -> engine.followed(account).countSource(instrument, 1));
    }

    void setScenarios(int instrument, List<Long> gains) {
        if (instruments.has(RuleChange.MODEL_VECTORS)) {
            instruments.setScenarios(instrument, gains);
        } else if (gains.isEmpty() == instruments.scenarios(instrument).isEmpty()) {
            instruments.setScenarios(instrument, gains);
            index.families().vectorChanged(instrument);
        } else {
            relist(engine.withOptions(instrument), () -> instruments.setScenarios(instrument, gains));
        }
    }

    void setVectors(int[] options, RiskVector[] vectors) {
        instruments.setVectors(options, vectors);
        for (int option : options) {
            index.families().vectorChanged(option);
        }
    }

    /** Changes anything at all: takes out the positions in these instruments, and puts them back after. */
    private void relist(IntArrayList affected, Runnable change) {
        List<Held> positions = new ArrayList<>();
        affected.forEachInt(instrument -> engine.holdersOf(instrument)
                .forEachInt(account -> positions.add(
                        new Held(account, instrument, engine.followed(account).remove(instrument)))));
        change.run();
        index.makeRoom();
        affected.forEachInt(index::reset);
        for (Held held : positions) {
            if (instruments.isResolved(held.instrument)) {
                engine.lotChanged(held.account, held.instrument, held.quantity);
            } else {
                engine.forget(held.account);
            }
        }
    }
}
