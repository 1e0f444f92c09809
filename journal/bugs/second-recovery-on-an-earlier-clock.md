# A disk of a lost history passed for a part of the new one, after a recovery on an earlier clock

- **Found by** the developer who built [eras](../eras.md) (a model), by reading.
- **Showed as:** in the simulation of the core, in three ways. The lost disk's term spread to its peers, whose leader then wrote in the lost era, so the disk passed for a prefix.
  After a power cut, or as one of a pair, the lost disk won the election. And two recoveries from one backup, on clocks that were behind it, took the same era.
- **Cause:** an era both named a history and ordered it, and only a clock stood behind either.
- **Fix:** safety no longer rests on the clock.
  - A winner whose log lacks the term's era leads only if it, or a running peer, began that era. Otherwise it begins another, and stands again.
  - An era that can't be the time is a random one of the next million.
  - An unverified disk that alone has the latest era is not elected while a sound disk has been through another recovery. If it is known to be a copy, it is set aside. If not, the shard waits, and `status` names it.
- **Test:** `RecoveryTest`: `aDiskOfAFirstRecoveryIsNoPartOfASecondOnAnEarlierClock` and the three after it.
- **Tried and dropped, by argument:**
  - Letting two disks of one era outvote the third. If one of them has been away since before the last recovery and the other is an old copy, the third is the only one with the fills.
  - Ignoring a later era's term from an unverified peer. A cold start just after a recovery needs it.
  - Refusing to attest on an early clock. Nothing that is left knows the first recovery's time.
- **Cost:** such a disk's return is journaled as one more recovery, which ends tokens and marks answers. That also moves tags past the lost ones. One more kind of message.
  [Two recoveries in one second](two-recoveries-in-one-second.md) were parted later.
- **The model** leaves recoveries out. The new rules only withhold votes and skip terms, which it allows at any time.
