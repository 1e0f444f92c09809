/*
 * Elections, commit and the restart rule of the sequencer, for three voters. Run it with ./check.
 *
 * Checked: no term has two leaders, and every leader holds all that is ever committed in earlier terms.
 * Assumed: at most one disk has lost state, until its node is verified again.
 *
 * Whatever was sent stays available to its recipient for ever, or until the recipient meets the sender's next boot,
 * so loss, delay, duplication and reordering need no steps of their own. There are no timers: a node may vote for any
 * peer at any moment, which covers pre-votes, ranking and hand-over. It may also pledge a vote in a later term, and
 * its candidate may release a pledge that it has not won with.
 *
 * A node may promise either peer, at any moment, to form no majority without it, and may be released at any moment.
 * That covers every way in which a site can seem to go dark and return. A node that is about to stop may make its
 * promise final, and may then run on for any time.
 *
 * With FOUNDING the shard is a forked one. Nobody votes until its parent has recorded that it begins, and a boot that
 * started before that may be verified at any later time.
 *
 * With NEW_DISKS the shard starts as init made it. A node that has not voted, taken an entry or been verified stores no term.
 *
 * With REPLACEMENT a verified boot may hang in place of stopping, and go on beside its successor. It votes, with the log that it had, for any
 * peer that has not fenced it. A peer fences it on meeting a later boot, or a peer that has, and only a bad disk forgets that. It does not lead.
 * It may vouch, but meets no partner that has a bad disk. The code knows a disk for bad unless it is an image of a whole machine.
 * The successor's disk lacks those votes, so it counts as the one bad disk until it is verified.
 *
 * With IMAGE a verified boot may be put back to an earlier state of its memory and disk, and is then the one bad disk. It knows that it stood still,
 * so it takes no part until both peers have answered, or the partner that it was bound to. A peer that took a vote, an acknowledgement, an entry
 * or a release from it since the image remembers that until it restarts, and the restored boot then starts again with an empty disk.
 * If a peer has restarted, the boot counts as unverified. The code lets one peer do after a short pause.
 * With a promise and a further restart the rule does not hold. journal/memory-images.md has both exceptions.
 *
 * MARKS and PEER_VOUCHES_UNASKED are rules that the code does not have. journal/bugs/waits-with-two-sites-running.md says why.
 *
 * Left out: a recovery that loses entries (RecoveryTest has those), snapshots, reads, the nonces of the boot handshake, and the serial numbers of a release. Each of those
 * exchanges is one step here. A new term reaches the disk at once, with all earlier writes. An empty or damaged disk is
 * just an old one that nobody knows about.
 */

#ifndef TERMS /* the last has only its election, since no later leader could miss its entries */
#define TERMS 2
#endif
#ifndef ENTRIES /* in each term, counting the leader's first, empty one; at most 3 */
#define ENTRIES 2
#endif
#ifndef RESTARTS /* 0 means any number */
#define RESTARTS 0
#endif

#ifndef PLEDGES /* 0 leaves them out */
#define PLEDGES 1
#endif
#ifndef PROMISES /* made in all; 0 leaves the pair rule out */
#define PROMISES 0
#endif

#define NOBODY 3

/* A log is two bits a term, saying how many entries it has of that term. The larger log is the more up to date. */
#define SHIFT(t) (2 * ((t) - 1))
#define COUNT(log, t) (((log) >> SHIFT(t)) & 3)
#define BEFORE(log, t) ((log) & ((1 << SHIFT(t)) - 1))

typedef Node {
    byte log;
    byte disk;             /* the log as far as it is synced */
    unsigned term : 3;
    unsigned unheard : 3;  /* a bit for each peer whose term this boot has yet to hear */
    unsigned unmet : 3;    /* a bit for each peer whose current boot this boot has yet to meet */
    unsigned pledged : 3;  /* the later term of a pledge that stands, or 0 */
    unsigned pledgedTo : 2;
    bit spent = true;      /* it may not vote or win in its current term */
#ifdef FOUNDING
    bit verified;
    bit isFounder = true;  /* this boot started before the shard began */
#elif defined(NEW_DISKS)
    bit verified;
    bit isNew = true;
#else
    bit verified = true;
#endif
#ifdef MARKS
    byte markLog;          /* what an earlier boot, which was verified, left in its machine's memory */
    unsigned markTerm : 3;
    unsigned markKnownTo : 3; /* a bit for each peer that has met no later boot */
#endif
    bit leading;
    unsigned boundTo : 2 = NOBODY;  /* the peer without which it forms no majority */
    unsigned heldFrom : 2 = NOBODY; /* the peer whose promise it holds */
    bit overridden;                 /* that peer's promise is final, or an operator has said that it has stopped */
    bit retired;                    /* this boot's promise is final, and it holds none */
    bit saidRetired;                /* word of that is on its way, and outlasts the boot */
    unsigned offerTo : 2 = NOBODY;  /* a promise on its way, which outlasts the boot that made it */
    byte offerLog                   /* what the recipient must have before it may hold that promise */
}

/* What one node has sent, and may still be sent, in one term. */
typedef Traffic {
    byte voteLog;
    unsigned voteFor : 2 = NOBODY;
    bit voteVerified;
    unsigned announced : 2; /* entries of this term that the leader has told this node are durable */
    unsigned acked : 2;    /* entries of this term that the leader may count as being on this node's disk */
    unsigned barrier : 2   /* entries of this term that verify this boot; 0 if the leader's messages can't reach it */
}

typedef Term {
    byte log;
    unsigned leader : 2 = NOBODY;
    unsigned synced : 2;   /* entries of this term that are durable at the leader */
    unsigned committed : 2;
    Traffic at[3]
}

Node node[3];
Term terms[TERMS];
byte badDisk = NOBODY;
byte restarts;
byte promises;
#ifdef REPLACEMENT
byte hung = NOBODY;
byte hungLog;
byte hungTerm;
byte hungBoundTo;
byte hungHeldFrom;
byte fenced; /* a bit for each peer that refuses the hung boot */
#define HAS_FENCED(p) (fenced & (1 << (p)))
#ifdef HUNG_MEETS_LOST_DISK
#define HUNG_MEETS(p) true
#else
#define HUNG_MEETS(p) ((hungBoundTo != (p) && hungHeldFrom != (p)) || badDisk != (p))
#endif
#ifdef NO_FENCE
#define TAKES_HUNG(p) (hung != NOBODY && hung != (p))
#else
#define TAKES_HUNG(p) (hung != NOBODY && hung != (p) && !HAS_FENCED(p) && HUNG_MEETS(p))
#endif
#endif
#ifdef IMAGE
byte imaged = NOBODY;
byte imageLog;
byte imageTerm;
byte imageBoundTo;
byte imageHeldFrom;
bit isRestored;
byte remembers; /* a bit for each peer that has heard the imaged boot since the image */
byte forgot;    /* a bit for each peer whose current boot the image has not met */
#define NOTE_HEARD(n, p) remembers = (imaged == (n) && !isRestored -> remembers | (1 << (p)) : remembers)
#define IS_RESTORED(n) (imaged == (n) && isRestored)
#define AWAITS(n, p) (IS_RESTORED(n) && (node[n].unheard & (1 << (p))) && MET(n, p))
#ifdef IMAGE_TRUSTS_NEW_BOOT
#define ALL_REMEMBER true
#else
#define ALL_REMEMBER (forgot == 0)
#endif
#else
#define NOTE_HEARD(n, p) skip
#define IS_RESTORED(n) false
#endif
#ifdef FOUNDING
bit begun;
#else
#define begun true
#endif
hidden byte i, u, k, copies, prefix;

#define TERM(t) terms[(t) - 1]
#define MET(n, p) (!(node[n].unmet & (1 << (p))))
#define LEADS(n, t) (node[n].leading && node[n].term == (t))
#define FREE_IN(n, t) (!node[n].unheard && node[n].pledged < (t) && (node[n].term < (t) || (node[n].term == (t) && !node[n].spent)))
#ifdef PLEDGER_FOLLOWS
#define FROZEN(n) false
#else
#define FROZEN(n) (node[n].pledged > 0)
#endif
#define WORKS_WITH(n, p) (node[n].boundTo == NOBODY || node[n].boundTo == (p))
#define VOUCHES(n, p) (node[n].heldFrom == (p) || (node[n].heldFrom != NOBODY && node[n].overridden))
/* A boot that does not know its floor is given no vote, and is not told what is durable. */
#ifdef NEW_BOOT_GETS_VOTES
#define MAY_GET_VOTES(p) true
#else
#define MAY_GET_VOTES(p) (!node[p].unheard)
#endif
#ifdef NEW_BOOT_IS_TOLD
#define MAY_BE_TOLD(p) true
#else
#define MAY_BE_TOLD(p) (!node[p].unheard)
#endif
#ifdef VOTES_BEFORE_FOUNDING
#define MAY_VOTE true
#else
#define MAY_VOTE begun
#endif
#ifdef BOUND_VOTES_FOR_THIRD
#define MAY_BACK(n, p) (MAY_VOTE && MET(n, p) && MAY_GET_VOTES(p))
#else
#define MAY_BACK(n, p) (MAY_VOTE && MET(n, p) && MAY_GET_VOTES(p) && WORKS_WITH(n, p))
#endif
#ifdef BOUND_FOLLOWS_THIRD
#define HEEDS(n, t) true
#else
#define HEEDS(n, t) WORKS_WITH(n, TERM(t).leader)
#endif
#ifdef BOUND_WINS_WITH_THIRD
#define MAY_WIN_WITH(n, v) true
#else
#define MAY_WIN_WITH(n, v) WORKS_WITH(n, v)
#endif
#ifdef BOUND_COMMITS_WITH_THIRD
#define ENOUGH(n, t, count) true
#else
#define ENOUGH(n, t, count) (node[n].boundTo == NOBODY || TERM(t).at[node[n].boundTo].acked >= (count))
#endif
#ifdef THIRD_INFERS_COMMITS
#define TELLS(n, p) true
#else
#define TELLS(n, p) WORKS_WITH(n, p)
#endif
#ifdef RETIRED_IS_RELEASED
#define MAY_BE_FREED(n) true
#else
#define MAY_BE_FREED(n) (!node[n].retired)
#endif
#ifdef RETIRED_WINS
#define MAY_WIN(n) true
#else
#define MAY_WIN(n) (begun && !node[n].retired)
#endif
#define FOLLOWS(n, t) (node[n].term == (t) && !FROZEN(n) && HEEDS(n, t) && !node[n].unheard && TERM(t).at[n].barrier > 0)
#define SUPPORTS(v, n, t) (TERM(t).at[v].voteFor == (n) && TERM(t).at[v].voteLog <= node[n].log)

#ifdef UNVERIFIED_VOTE_COUNTS
#define TRUSTED(v, t) true
#else
#define TRUSTED(v, t) TERM(t).at[v].voteVerified
#endif

#ifdef UNVERIFIED_ACK_COUNTS
#define COUNTS(n, t) (node[n].term == (t) && TERM(t).at[n].barrier > 0 && !FROZEN(n))
#else
#define COUNTS(n, t) (FOLLOWS(n, t) && node[n].verified)
#endif

#ifdef PROMISE_HELD_EARLY
#define HAS_CAUGHT_UP(n, p) true
#else
#define HAS_CAUGHT_UP(n, p) (node[n].log >= node[p].offerLog)
#endif
#define MAY_HOLD(n, p) (node[p].offerTo == (n) && node[n].verified && !node[n].retired && HAS_CAUGHT_UP(n, p) && WORKS_WITH(n, p))

inline withdrawVote(v, t) {
    TERM(t).at[v].voteFor = NOBODY;
    TERM(t).at[v].voteLog = 0;
    TERM(t).at[v].voteVerified = false
}

inline withdrawOffer(n) {
    node[n].offerTo = NOBODY;
    node[n].offerLog = 0
}

inline hold(n, p) {
    node[n].heldFrom = p;
    node[n].overridden = false
}

inline endPledge(n) {
    node[n].pledged = 0;
    node[n].pledgedTo = 0
}

/* No term is entered below that of a pledge. */
inline enter(n, t) {
    if
    :: node[n].term < t ->
        node[n].spent = (node[n].pledged >= t);
        node[n].term = (node[n].pledged >= t -> node[n].pledged : t);
        node[n].disk = node[n].log;
        node[n].leading = false;
        endPledge(n)
    :: else
    fi
}

#ifdef NEW_DISKS
#define STORE_TERM(n) node[n].isNew = false
#else
#define STORE_TERM(n) skip
#endif

inline verify(n) {
    STORE_TERM(n);
    node[n].verified = true;
    badDisk = (badDisk == n -> NOBODY : badDisk)
}

inline commit(t, count) {
    TERM(t).committed = (count > TERM(t).committed -> count : TERM(t).committed)
}

/* In term u, which k has led. */
inline countCopies() {
    if
    :: LEADS(k, u) -> TERM(u).synced = COUNT(node[k].disk, u)
    :: else
    fi;
    for (i : 0 .. 2) {
        if
        :: i != k && LEADS(k, u) && TELLS(k, i) && MAY_BE_TOLD(i) -> TERM(u).at[i].announced = TERM(u).synced
        :: else
        fi;
        if
        :: COUNTS(i, u) ->
            copies = COUNT(node[i].log, u);
            TERM(u).at[i].acked = copies;
            copies = (copies < TERM(u).at[i].announced -> copies : TERM(u).at[i].announced);
            commit(u, copies) /* the follower's own inference */
        :: else
        fi;
        TERM(u).at[i].acked = (LEADS(k, u) -> TERM(u).at[i].acked : 0)
    }
    for (prefix : 1 .. ENTRIES) { /* the leader's count, where its own disk is one of three */
        copies = (LEADS(k, u) && TERM(u).synced >= prefix) + (TERM(u).at[0].acked >= prefix) +
            (TERM(u).at[1].acked >= prefix) + (TERM(u).at[2].acked >= prefix);
        copies = (copies >= 2 && ENOUGH(k, u, prefix) -> prefix : 0);
        commit(u, copies)
    }
    skip
}

/* Acks and commits happen as early as they can, which is the worst case. Traffic that nobody can use is dropped. */
inline settle() {
#if PROMISES > 0
    for (i : 0 .. 2) {
        k = node[i].offerTo;
        if
        :: k != NOBODY && node[k].heldFrom == NOBODY && MAY_HOLD(k, i) -> hold(k, i); withdrawOffer(i)
        :: else
        fi
    }
#endif
    for (u : 1 .. TERMS) {
        k = TERM(u).leader;
        if
        :: k != NOBODY && u < TERMS -> countCopies()
        :: else
        fi;
        for (i : 0 .. 2) {
            if
            :: node[i].term > u -> TERM(u).at[i].barrier = 0
            :: else
            fi;
            copies = TERM(u).at[i].voteFor;
            if
            :: copies != NOBODY && (node[copies].term > u || (node[copies].term == u && node[copies].spent)) ->
                withdrawVote(i, u)
            :: else
            fi;
            if /* a vote whose log the candidate has once matched stays good: laxer than the code, and fewer states */
            :: copies != NOBODY && (k != NOBODY || TERM(u).at[i].voteLog <= node[copies].log) -> TERM(u).at[i].voteLog = 0
            :: else
            fi
        }
    }
    for (u : 2 .. TERMS) {
        for (k : 1 .. u - 1) {
            assert(TERM(u).leader == NOBODY || TERM(k).committed == 0
                || (COUNT(TERM(u).log, k) >= TERM(k).committed && BEFORE(TERM(u).log, k) == BEFORE(TERM(k).log, k)))
        }
    }
    skip
}

#ifdef MARKS
#ifdef FORMER_MACHINE /* the node has moved, and no later boot replaces the mark */
#define KEEPS_MARK(n) node[n].markKnownTo
#else
#define KEEPS_MARK(n) false
#endif
inline leaveMark(n) {
    if
    :: KEEPS_MARK(n)
    :: else ->
        node[n].markKnownTo = (node[n].verified -> 7 - (1 << n) - node[n].unmet : 0);
        node[n].markLog = (node[n].verified -> node[n].disk : 0);
        node[n].markTerm = (node[n].verified -> node[n].term : 0)
    fi;
    for (i : 0 .. 2) {
        node[i].markKnownTo = node[i].markKnownTo & ~(1 << n)
    }
    skip
}

/* A disk that matches the mark is verified, if the peer knows of no boot in between. */
inline useMark(n, p) {
    if
    :: (node[n].markKnownTo & (1 << p)) && node[n].unheard && node[n].disk == node[n].markLog && node[n].term == node[n].markTerm ->
        node[n].unheard = 0; node[n].spent = true; node[n].markKnownTo = 0; verify(n)
    :: else
    fi;
    node[n].markKnownTo = node[n].markKnownTo & ~(1 << p)
}
#endif

/* What its earlier boot sent is still on its way. What was sent to that boot is lost. */
inline restart(n) {
    restarts = (RESTARTS > 0 -> restarts + 1 : 0);
    node[n].log = node[n].disk;
#ifdef IMAGE
    remembers = (imaged == n -> 0 : remembers & ~(1 << n));
    forgot = (imaged == n || imaged == NOBODY -> 0 : forgot | (1 << n));
    imaged = (imaged == n -> NOBODY : imaged);
#endif
#ifndef PLEDGE_NOT_STORED
    node[n].term = (node[n].pledged > 0 -> node[n].pledged : node[n].term);
#endif
#ifdef NEW_DISKS
    node[n].term = (node[n].isNew -> 0 : node[n].term);
#endif
#ifdef MARKS
    leaveMark(n);
#endif
#if defined(FOUNDING) && !defined(FOUNDED_AGAIN)
    node[n].isFounder = !begun;
#endif
    endPledge(n);
    node[n].spent = true;
    node[n].verified = false;
    node[n].leading = false;
    node[n].unheard = 7 - (1 << n);
    node[n].boundTo = NOBODY;
    node[n].retired = false;
    hold(n, NOBODY);
    for (i : 0 .. 2) {
        if
        :: node[i].offerTo == n -> withdrawOffer(i)
        :: else
        fi;
        node[i].unmet = (i == n -> node[n].unheard : node[i].unmet | (1 << n))
    }
    for (u : 1 .. TERMS) {
        TERM(u).at[n].barrier = 0;
        TERM(u).at[n].announced = 0;
        for (i : 0 .. 2) {
            if
            :: TERM(u).at[i].voteFor == n -> withdrawVote(i, u)
            :: else
            fi
        }
    }
    settle()
}

inline spoil(n, old) {
    STORE_TERM(n);
    badDisk = n;
#ifdef REPLACEMENT
    fenced = fenced & ~(1 << n);
#endif
    node[n].disk = old;
    node[n].log = old
}

/* p's earlier boot may have won with n's pledge. n enters that term before p can hear n's term. */
inline honourPledge(n, p) {
    k = (node[n].pledgedTo == p -> node[n].pledged : 0);
    enter(n, k)
}

/* n's floor is the term of p, which has been in every majority since n's earlier boot promised. n is bound in turn. */
inline takeFloor(n, p) {
    k = node[p].term;
    enter(n, k);
    node[n].spent = true;
#ifndef PROMISE_NOT_INHERITED
    node[n].boundTo = p;
#endif
    node[n].unheard = 0
}

/* A promise to a boot that is gone binds nobody. One from such a boot passes to its successor. */
inline renewPair(n, p) {
    if
    :: node[p].offerTo == n -> withdrawOffer(p)
    :: else
    fi;
    if
    :: node[n].boundTo == p && node[p].heldFrom != n && MAY_BE_FREED(n) -> node[n].boundTo = NOBODY
    :: else
    fi;
    node[p].saidRetired = (node[p].saidRetired && (node[p].retired || node[n].heldFrom != p));
    node[n].overridden = (node[n].overridden && node[n].heldFrom != p)
}

inline vouch(n, p) {
    if
    :: VOUCHES(p, n) && node[n].unheard -> takeFloor(n, p)
    :: else
    fi
}

/* n meets p's current boot: it forgets the earlier ones, and hears p's term. */
inline meet(n, p) {
    node[n].unmet = node[n].unmet & ~(1 << p);
#ifdef REPLACEMENT
#ifndef HUNG_TERM_COUNTS
    /* What n has heard from the hung boot does not count toward its floor. */
    node[n].unheard = (node[n].unheard && n != hung && p != hung && HAS_FENCED(p) && !MET(n, hung) -> node[n].unheard | (1 << hung) : node[n].unheard);
#endif
#ifdef FENCE_NOT_PASSED_ON
    fenced = (p == hung -> fenced | (1 << n) : fenced);
#else
    fenced = (p == hung || (n != hung && HAS_FENCED(p)) -> fenced | (1 << n) : fenced);
#endif
#endif
    for (u : 1 .. TERMS) {
#ifndef OLD_BOOT_REMEMBERED
        if
        :: TERM(u).at[p].voteFor == n -> withdrawVote(p, u)
        :: else
        fi;
        TERM(u).at[p].acked = (TERM(u).leader == n -> 0 : TERM(u).at[p].acked);
#endif
        TERM(u).at[n].barrier = (TERM(u).leader == p -> 0 : TERM(u).at[n].barrier)
    }
#ifndef NO_TERM_FLOOR
    k = node[p].term;
    enter(n, k);
#endif
    if
    :: node[n].unheard == (1 << p) -> node[n].spent = true
    :: else
    fi;
    node[n].unheard = node[n].unheard & ~(1 << p)
}

inline setBarrier(n, p) {
    if
    :: node[n].leading && MET(n, p) && node[n].term < TERMS -> TERM(node[n].term).at[p].barrier = COUNT(node[n].log, node[n].term)
    :: else
    fi
}

inline append(n, t) {
    node[n].log = node[n].log + (1 << SHIFT(t));
    TERM(t).log = node[n].log
}

/* The follower takes the leader's first entry that it lacks, in place of whatever it had from there on. */
inline takeEntry(n, t) {
    STORE_TERM(n);
    prefix = 0;
    u = 1;
    do
    :: COUNT(prefix, u) == COUNT(TERM(t).log, u) -> u++
    :: else ->
        prefix = prefix + (1 << SHIFT(u));
        if
        :: BEFORE(node[n].log, u) != BEFORE(prefix, u) || COUNT(node[n].log, u) < COUNT(prefix, u) -> break
        :: else
        fi
    od;
    node[n].log = prefix;
#ifdef IMAGE
    NOTE_HEARD(n, TERM(t).leader);
    if
    :: prefix > imageLog -> NOTE_HEARD(TERM(t).leader, n)
    :: else
    fi;
#endif
#ifndef ACK_BEFORE_FSYNC
    node[n].disk = prefix /* until its fsync, an entry has no effect at a follower */
#endif
}

inline cast(n, p, t) {
#ifndef FIRST_VOTE_NOT_STORED
    STORE_TERM(n);
#endif
    NOTE_HEARD(n, p);
    node[n].disk = node[n].log;
    TERM(t).at[n].voteFor = p;
    TERM(t).at[n].voteLog = node[n].log;
    TERM(t).at[n].voteVerified = node[n].verified;
    settle()
}

inline vote(n, p, t) {
    enter(n, t);
    node[n].spent = true;
    cast(n, p, t)
}

inline pledge(n, p, t) {
    node[n].pledged = t;
    node[n].pledgedTo = p;
    cast(n, p, t)
}

inline promise(n, p) {
    promises++;
    NOTE_HEARD(n, p);
    node[n].saidRetired = false;
    node[n].boundTo = p;
    node[n].offerTo = p;
#ifdef PROMISE_AFTER_VOTE
    node[n].offerLog = node[n].log;
#else
    /* The holder needs an entry of the maker's term, even if the maker has none. */
    node[n].offerLog = (COUNT(node[n].log, node[n].term) > 0 -> node[n].log : 1 << SHIFT(node[n].term));
#endif
    if
    :: node[n].heldFrom != p -> hold(n, NOBODY)
    :: else
    fi;
    settle()
}

inline release(n) {
    k = node[n].boundTo;
    NOTE_HEARD(n, k);
#ifndef RELEASE_UNCONFIRMED
    if
    :: node[k].heldFrom == n -> hold(k, NOBODY)
    :: else
    fi;
#endif
    withdrawOffer(n);
    node[n].boundTo = NOBODY;
    settle()
}

/* n's partner holds no promise of n's, and can form no majority without n. So n is free, and vouches for the third. */
inline goOnAlone(n) {
    node[n].overridden = (node[n].heldFrom != NOBODY);
    node[n].boundTo = NOBODY;
    withdrawOffer(n);
    settle()
}

#ifdef IMAGE
inline restoreImage(n) {
    isRestored = true;
    badDisk = n;
    node[n].log = imageLog;
    node[n].disk = imageLog;
    node[n].term = imageTerm;
    node[n].spent = true;
    node[n].leading = false;
    node[n].boundTo = imageBoundTo;
    hold(n, imageHeldFrom);
#ifndef IMAGE_GOES_ON
    node[n].verified = false;
    node[n].unheard = (imageBoundTo == NOBODY -> 7 - (1 << n) : 1 << imageBoundTo);
#endif
    /* A restore takes a second, and after such a silence a peer drops whatever was sent before the boot heard it again. */
    for (u : 1 .. TERMS) {
        for (i : 0 .. 2) {
            TERM(u).at[i].barrier = (TERM(u).leader == n -> 0 : TERM(u).at[i].barrier)
        }
    }
    imageLog = 0;
    imageTerm = 0;
    imageBoundTo = 0;
    imageHeldFrom = 0;
    settle()
}

/* p answers the restored boot n. */
inline answer(n, p) {
    if
    :: remembers & (1 << p) -> node[n].term = 0; spoil(n, 0); restart(n)
    :: else ->
        k = node[p].term;
        enter(n, k);
        node[n].spent = true;
#ifdef IMAGE_HEARS_ONE_PEER
        node[n].unheard = 0;
#else
        node[n].unheard = node[n].unheard & ~(1 << p);
#endif
        node[n].verified = (!node[n].unheard && ALL_REMEMBER);
        settle()
    fi
}
#endif

#define MAY_PLEDGE(p) (PLEDGES && T > 1 && node[ME].term > 0 && node[ME].term < T && node[ME].spent && !node[ME].leading \
    && !node[ME].pledged && !node[ME].unheard && MAY_BACK(ME, p))
#define IS_SETTLED(n) (node[n].term > 0 && !node[n].pledged)
/* The nodes that follow the first leader are alike too. */
#define MAY_PROMISE(p) (promises < PROMISES && node[ME].verified && !node[ME].retired && MET(ME, p) && IS_SETTLED(ME) && WORKS_WITH(ME, p) \
    && node[ME].offerTo != (p) && node[p].heldFrom != ME && (promises > 0 || ME == 1 || (ME == 0 && (p) == 1)))
#define MAY_RESTART (RESTARTS == 0 || restarts < RESTARTS)
#define MAY_SPOIL(n) (node[n].unheard == 7 - (1 << (n)) && !IS_RESTORED(n) && (badDisk == NOBODY || badDisk == (n)))

#define RELIES_UNSEEN(p, n) (!MET(p, n) && (node[p].heldFrom == (n) || node[n].offerTo == (p)))
#define PARTNER (node[ME].boundTo != NOBODY -> node[ME].boundTo : node[ME].heldFrom)
#ifdef PARTNER_STILL_RUNS
#define HAS_STOPPED(p) true
#else
#define HAS_STOPPED(p) (node[p].unheard == 7 - (1 << (p)))
#endif

#define ME (_pid % 3)
#define NEXT ((_pid + 1) % 3)
#define OTHER ((_pid + 2) % 3)

active [3] proctype Machine() {
    do
    :: d_step { node[ME].disk != node[ME].log -> node[ME].disk = node[ME].log; settle() }
    :: d_step { MAY_RESTART -> restart(ME) }
#ifdef REPLACEMENT
    :: d_step { MAY_RESTART && hung == NOBODY && badDisk == NOBODY && node[ME].verified && !node[ME].pledged ->
            hung = ME; badDisk = ME; hungLog = node[ME].disk; hungTerm = node[ME].term; hungBoundTo = node[ME].boundTo;
           hungHeldFrom = node[ME].heldFrom; restart(ME) }
    :: d_step { TAKES_HUNG(ME) && node[ME].unheard && hungHeldFrom == ME ->
           enter(ME, hungTerm); node[ME].spent = true; node[ME].boundTo = hung; node[ME].unheard = 0; settle() }
    /* A boot that starts may hear the hung one in place of its successor. */
    :: d_step { TAKES_HUNG(ME) && (node[ME].unheard & (1 << hung)) ->
            enter(ME, hungTerm); node[ME].spent = true; node[ME].unheard = node[ME].unheard & ~(1 << hung); settle() }
#endif
#ifdef IMAGE
    :: d_step { MAY_RESTART && imaged == NOBODY && !isRestored && node[ME].verified && node[ME].disk == node[ME].log ->
            restarts++; imaged = ME; forgot = node[ME].unmet; imageLog = node[ME].log; imageTerm = node[ME].term;
            imageBoundTo = node[ME].boundTo; imageHeldFrom = node[ME].heldFrom }
    :: d_step { imaged == ME && !isRestored && badDisk == NOBODY -> restoreImage(ME) }
    :: d_step { AWAITS(ME, NEXT) -> answer(ME, NEXT) }
    :: d_step { AWAITS(ME, OTHER) -> answer(ME, OTHER) }
#endif
    :: d_step { !MET(ME, NEXT) ->
#ifndef PLEDGE_OUTLIVES_CANDIDATE
            honourPledge(ME, NEXT); honourPledge(NEXT, ME);
#endif
#ifdef MARKS
            useMark(ME, NEXT); useMark(NEXT, ME);
#endif
#if PROMISES > 0
            renewPair(ME, NEXT); renewPair(NEXT, ME); vouch(ME, NEXT); vouch(NEXT, ME);
#endif
            meet(ME, NEXT); meet(NEXT, ME); setBarrier(ME, NEXT); setBarrier(NEXT, ME); settle() }
#if PROMISES > 0
    :: d_step { MAY_PROMISE(NEXT) -> promise(ME, NEXT) }
    :: d_step { MAY_PROMISE(OTHER) -> promise(ME, OTHER) }
    :: d_step { node[ME].boundTo != NOBODY && MAY_BE_FREED(ME) && MET(ME, node[ME].boundTo) -> release(ME) }
#ifdef RETIREMENT
    :: d_step { node[ME].boundTo != NOBODY && !node[ME].retired ->
            node[ME].retired = true; node[ME].saidRetired = true; hold(ME, NOBODY) }
    :: d_step { node[ME].heldFrom != NOBODY && node[node[ME].heldFrom].saidRetired && !node[ME].overridden -> goOnAlone(ME) }
#endif
    :: d_step { MAY_HOLD(ME, NEXT) -> hold(ME, NEXT); withdrawOffer(NEXT); settle() }
    :: d_step { MAY_HOLD(ME, OTHER) -> hold(ME, OTHER); withdrawOffer(OTHER); settle() }
#endif
#ifdef FOUNDING
    :: d_step { !begun -> begun = true }
    :: d_step { node[ME].isFounder && !node[ME].verified -> node[ME].unheard = 0; node[ME].spent = true; verify(ME); settle() }
#endif
#ifdef PEER_VOUCHES_UNASKED
    :: d_step { !node[ME].verified && MET(ME, NEXT) && node[NEXT].verified && node[NEXT].leading && node[ME].disk == node[NEXT].log ->
            node[ME].unheard = 0; node[ME].spent = true; verify(ME); settle() }
#endif
#ifdef OPERATOR
    /* A truthful operator attests to a disk, or to the end of a partner's process. */
    :: d_step { !node[ME].verified && badDisk != ME && !RELIES_UNSEEN(NEXT, ME) && !RELIES_UNSEEN(OTHER, ME) ->
            node[ME].unheard = 0; node[ME].spent = true; verify(ME); settle() }
#ifdef ERAS
    /* To attest a damaged disk skips to a later term. If the operator is truthful, as when its repair was not yet recorded, that loses nothing. */
    :: d_step { !node[ME].verified && badDisk != ME && !RELIES_UNSEEN(NEXT, ME) && !RELIES_UNSEEN(OTHER, ME) && node[ME].term < TERMS - 1 ->
            enter(ME, TERMS - 1); node[ME].unheard = 0; node[ME].spent = true; verify(ME); settle() }
#endif
    :: d_step { PARTNER != NOBODY && node[ME].verified && !node[ME].retired && HAS_STOPPED(PARTNER) &&
            (node[ME].boundTo != NOBODY || !node[ME].overridden) -> goOnAlone(ME) }
#endif
#if defined(OPERATOR) || defined(RETIREMENT)
    :: d_step { node[ME].unheard && MET(ME, NEXT) && VOUCHES(NEXT, ME) -> takeFloor(ME, NEXT); settle() }
    :: d_step { node[ME].unheard && MET(ME, OTHER) && VOUCHES(OTHER, ME) -> takeFloor(ME, OTHER); settle() }
#endif
    od
}

#define T (_pid / 3)

#ifdef NO_BARRIER
#define BARRIER 0
#else
#define BARRIER TERM(T).at[ME].barrier
#endif

/* The nodes are alike, so only node 0 stands in the first term until it has led it. */
#define MAY_STAND(p) (T > 1 || (p) == 0 || TERM(1).leader != NOBODY)

/* One vote elects if both nodes are verified, or if one vouches for the other. The code asks more of the voucher's log. */
#define ELECTS(v) (MAY_WIN_WITH(ME, v) && TERM(T).at[v].voteFor == ME && ((VOUCHES(ME, v) && !TERM(T).at[v].voteVerified) \
    || (SUPPORTS(v, ME, T) && TRUSTED(v, T) && (node[ME].verified || node[ME].boundTo == (v)))))

active [3 * TERMS] proctype InTerm() {
    do
    :: d_step { FREE_IN(ME, T) && MAY_BACK(ME, NEXT) && MAY_STAND(NEXT) -> vote(ME, NEXT, T) }
    :: d_step { FREE_IN(ME, T) && MAY_BACK(ME, OTHER) && MAY_STAND(OTHER) -> vote(ME, OTHER, T) }
#ifdef REPLACEMENT
    :: d_step { TAKES_HUNG(ME) && T > hungTerm && MAY_GET_VOTES(ME) && (hungBoundTo == NOBODY || hungBoundTo == ME) &&
            TERM(T).at[hung].voteFor == NOBODY ->
            hungTerm = T; TERM(T).at[hung].voteFor = ME; TERM(T).at[hung].voteLog = hungLog; TERM(T).at[hung].voteVerified = true; settle() }
#endif
    :: d_step { MAY_PLEDGE(NEXT) -> pledge(ME, NEXT, T) }
    :: d_step { MAY_PLEDGE(OTHER) -> pledge(ME, OTHER, T) }
    :: d_step { node[ME].pledged == T -> enter(ME, T); settle() }
    :: d_step { node[ME].pledged == T && TERM(T).leader != node[ME].pledgedTo ->
#ifndef RELEASED_PLEDGE_COUNTS
            withdrawVote(ME, T);
#endif
            endPledge(ME); settle() }
    :: d_step { FREE_IN(ME, T) && MAY_WIN(ME) && ((SUPPORTS(NEXT, ME, T) && SUPPORTS(OTHER, ME, T)) || ELECTS(NEXT) || ELECTS(OTHER)) ->
            assert(TERM(T).leader == NOBODY);
            enter(ME, T);
            node[ME].disk = node[ME].log;
            node[ME].spent = true;
            node[ME].leading = true;
            TERM(T).leader = ME;
            verify(ME);
            TERM(T).log = node[ME].log;
            if
            :: T < TERMS -> append(ME, T)
            :: else
            fi;
            setBarrier(ME, NEXT);
            setBarrier(ME, OTHER);
            settle() }
    :: d_step { LEADS(ME, T) && T < TERMS && COUNT(node[ME].log, T) < ENTRIES -> append(ME, T); settle() }
    :: d_step { TERM(T).at[ME].barrier > 0 && !node[ME].unheard && node[ME].log != TERM(T).log && HEEDS(ME, T) &&
            (!FROZEN(ME) || node[ME].pledged <= T) ->
            enter(ME, T); node[ME].spent = true; takeEntry(ME, T); settle() }
    :: d_step { FOLLOWS(ME, T) && !node[ME].verified && COUNT(node[ME].disk, T) >= BARRIER -> verify(ME); settle() }
    /* Old disks: this term with any log that could have been held in it, shortened an entry at a time. */
    :: d_step { MAY_SPOIL(ME) && node[ME].term >= T && T < TERMS && TERM(T).leader != NOBODY ->
            prefix = TERM(T).log; spoil(ME, prefix) }
    :: d_step { MAY_SPOIL(ME) && (node[ME].disk >> SHIFT(T)) > 0 && (node[ME].disk >> SHIFT(T)) < 4 ->
            prefix = node[ME].disk - (1 << SHIFT(T)); spoil(ME, prefix) }
    :: d_step { MAY_SPOIL(ME) && node[ME].term == T && COUNT(node[ME].disk, T) == 0 ->
            badDisk = ME; node[ME].term = T - 1 }
    od
}
