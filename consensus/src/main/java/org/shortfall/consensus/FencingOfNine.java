package org.shortfall.consensus;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Hello;
import org.shortfall.consensus.Message.Provenance;
import org.shortfall.consensus.SiteMessage.FloorReport;

/**
 * A boot hears only five of its eight peers, and a sixth may have given a higher number to a boot that died. So a number that was merely given
 * out is no fence, and a start takes two rounds. The boot settles once five peers have synced its number, which every later boot's will
 * therefore pass. Each peer then stores that number as the member's <i>fence</i>, and only after that reports its term to the boot.
 *
 * <p>Fences spread with every greeting and vote. One of any five voters has a given fence, so each later leader has it too.
 */
final class FencingOfNine extends Fencing {
    private final Quorum quorum = new Quorum(Quorum.NINE);

    /** The number of each boot that has said that it is settled. */
    private final Map<Long, Long> settledNumbers = new HashMap<>();

    private final Map<Integer, FloorReport> peerStates = new HashMap<>();

    /** A recovery can lose numbers and give out lower ones, so only those of one era are compared. */
    private long era;

    private boolean isSettled;
    private boolean wasSynced;

    FencingOfNine(int self, long ownBoot, Standing standing, DiskLog disk, EntryLog log, @Nullable Fences stored) {
        super(self, Quorum.NINE, ownBoot, standing, disk, log, stored);
        era = logEra();
    }

    @Override
    boolean isSettled() {
        return isSettled;
    }

    @Override
    boolean screenNumbers(int peer, Hello hello, Provenance said) {
        boolean isBetterEra = isSettled ? hello.trust() == Trust.VERIFIED && said.logEra() > era : said.logEra() != era;
        if (said.settled() && hello.trust() != Trust.DAMAGED && isBetterEra) {
            forgetPeers();
            era = said.logEra();
        }
        if (said.logEra() == era) {
            checkOwnFence(said.fences().syncedNumbers());
        }
        if (said.settled()) {
            settledNumbers.put(hello.boot(), said.latest(peer).number());
        }
        return !isOutranked(peer, hello.boot());
    }

    @Override
    void learnNumbers(int peer, Hello hello, Provenance said) {
        if (said.settled() && said.synced()) {
            raiseFence(peer, said.latest(peer).number());
        }
        if (said.logEra() == era) {
            for (int member : quorum.peersOf(self)) {
                raise(member, said.latest(member));
                raiseFence(member, said.fences().syncedNumbers().get(member));
            }
        }
        if (!isSettled) {
            raise(self, said.latest(self));
            confirmed[peer] = said.synced() ? said.latest(self) : confirmed[peer];
            peerStates.put(peer, new FloorReport(hello.trust(), said.mode()));
            peerStates.keySet().removeIf(each -> !isConfirmedBy(each));
            // Empty disks would give out again the numbers that a backup or a surviving site has fenced off.
            boolean hasSoundDisk = standing.trust() != Trust.DAMAGED
                    || peerStates.values().stream().anyMatch(state -> state.trust() != Trust.DAMAGED);
            if (!owesStep() && hasSoundDisk && quorum.givesFloorAmongNine(self, peerStates)) {
                isSettled = true;
                save();
            }
        }
    }

    @Override
    void learnFromVote(List<Long> numbers, long votersEra) {
        if (votersEra == era) {
            checkOwnFence(numbers);
            for (int member : quorum.peersOf(self)) {
                raiseFence(member, numbers.get(member));
            }
        }
    }

    @Override
    boolean isOutranked(int peer, long boot) {
        return settledNumbers.getOrDefault(boot, Long.MAX_VALUE) < syncedNumbers[peer];
    }

    @Override
    boolean refusesBootsBefore(int peer, long boot) {
        return !isOn() || settledNumbers.getOrDefault(boot, -1L) == syncedNumbers[peer];
    }

    /** Each round of a peer's start waits for this voter's disk, so the end of a write is news too. */
    @Override
    boolean takeNews() {
        boolean hasJustSynced = isSynced() && !wasSynced;
        wasSynced = isSynced();
        return super.takeNews() || hasJustSynced;
    }

    @Override
    void onLeaderFound() {
        isSettled |= owesStep();
        super.onLeaderFound();
        if (standing.verified() && logEra() == Eras.of(standing.term())) {
            era = logEra();
        }
    }

    private void checkOwnFence(List<Long> fences) {
        if (isSettled && fences.get(self) > latest[self].number()) {
            markReplaced();
        }
    }

    private void raiseFence(int member, long number) {
        if (number > syncedNumbers[member]) {
            syncedNumbers[member] = number;
            // The member's next boot must be given a number above its fence.
            if (latest[member].number() < number) {
                latest[member] = new Incarnation(number, 0);
            }
            save();
        }
    }

    private void forgetPeers() {
        for (int peer : quorum.peersOf(self)) {
            latest[peer] = Incarnation.NONE;
            syncedNumbers[peer] = 0;
        }
    }
}
