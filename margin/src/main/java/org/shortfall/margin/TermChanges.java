package org.shortfall.margin;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.shortfall.model.RuleChange;

/** Changes anything about an instrument but its mark, and has the {@link Engine} redo no more than that change affects. */
final class TermChanges {
    private final Engine engine;
    private final ByInstrument index;
    private final Instruments instruments;

    private record Held(int account, int instrument, BigDecimal quantity) {}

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
            if (old.isStressedAlike(terms)) {
                index.families().ratesChanged(instrument);
            } else {
                engine.withOptions(instrument).forEachInt(this::followOthersTerms);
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

    private void regroup(int riskClass) {
        instruments
                .namedIn(riskClass)
                .forEachInt(named -> engine.withOptions(named).forEachInt(this::moveLegs));
    }

    /** A group or an offset concerns only the nets that stress the instrument. The rest of the group is left alone. */
    private void moveLegs(int instrument) {
        List<Exposure> holders = new ArrayList<>();
        engine.holdersOf(instrument).forEachInt(account -> holders.add(engine.followed(account)));
        holders.removeIf(holder -> FamilyKeys.isPaired(holder.entries().familyOf(instrument)));
        holders.forEach(holder -> holder.entries().leaveNet(instrument));
        index.families().keys.regroup(instrument);
        holders.forEach(holder -> holder.entries().joinNet(instrument, holder.isWide(instrument)));
    }

    /** Terms have changed that the instrument's charge, or its family, may depend on. */
    private void followOthersTerms(int instrument) {
        if (index.families().keys.isOutdated(instrument)) {
            relist(new IntArrayList(new int[] {instrument}, 1, IntArrayList.DEFAULT_NULL_VALUE), () -> {});
        } else {
            index.families().termsChanged(instrument);
        }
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
        for (int i = 0; i < options.length; i++) {
            instruments.setVector(options[i], vectors[i]);
            index.families().vectorChanged(options[i]);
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
