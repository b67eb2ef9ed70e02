/* The rule about disks of src/job/checkpoint/disk/roll.hpp, for Spin. rolls.md has the results.
 *
 *   spin -DDISKS=3 -DROLLS=4 -a rolls.pml && cc -O2 -DSAFETY -DCOLLAPSE -o pan pan.c && ./pan -E
 *
 * Jobs follow one another, each on any disks, as members or as lenders. A job may lose and gain any disks between two
 * epochs, and the power may fail after any step, which then has reached any of the disks. A roll has at most one write,
 * so a version has the number of its roll. Sets of disks and of rolls are bit masks.
 * -DWITHOUT=N leaves one part of the rule out, and must fail. */
#ifndef COPIES
#define COPIES 1
#endif
#ifndef LEAVERS
#define LEAVERS 1
#endif
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define QUORUM 1         /* A restore counts no tokens. */
#define LATER_ROLLS 2    /* It counts only those of the version's own roll. */
#define FENCE 3          /* A new roll counts no tokens. */
#define LATER_FENCES 4   /* It counts only those of the version's own roll. */
#define LENDERS 5        /* It is not shown to the lenders. */
#define STALE_LEAVER 6   /* A leaver keeps its tokens. */
#define LEAVERS_ROLLS 7  /* It passes on no rolls. */
#define LEAVERS_MARK 8   /* It passes on no mark. */
#define LEAVERS_ORDER 9  /* It lists what it passes on before it removes its tokens. */
#define MEMORY 10        /* A job's first roll need not see all those that its restore has counted. */
#define ALL ((1 << DISKS) - 1)
#define HAS(set, member) ((set) >> (member) & 1)
#define TOKENS(disk, roll) tokens[(disk) * (ROLLS + 1) + (roll)]

byte shown[DISKS], mark[DISKS];      /* The rolls that a disk shows, and its latest commit. */
byte tokens[DISKS * (ROLLS + 1)];    /* Each token is named for the disk that it began on. */
byte size[ROLLS + 1];                /* How many tokens each roll has. */
byte stems[ROLLS + 1];               /* The versions from which each stems, itself included. */
byte rolls, promised;                /* The last roll, and the last version that was called durable. */
byte members, reach;                 /* The disks of the job's ranks, and those with the lenders'. */
byte state, met, own;                /* What the job's memory stems from, the version it has met, and its last roll. */
byte counted;                        /* How many rolls its restore has counted. */
bool is_cut, is_moving;              /* Whether a leaver has been cut off, and whether one is at work. */
hidden byte d, r, count, found, latest, visible, quorum;
hidden int enough;

inline any_of(set, chosen) { select(chosen : 0 .. ALL); chosen = chosen & (set) }
inline some_of(set, chosen) { any_of(set, chosen); chosen = (chosen == 0 -> (set) : chosen) }

inline bits_in(set) { count = 0; for (d : 0 .. 7) { count = count + HAS(set, d) } }

inline survey() {
  latest = 0; visible = 0;
  for (d : 0 .. DISKS - 1) {
    if
    :: HAS(reach, d) -> visible = visible | shown[d]; latest = (mark[d] > latest -> mark[d] : latest)
    :: else
    fi
  }
}

/* Whether the job has a quorum of each of these rolls, or for a fence, leaves no quorum to others. */
inline count_tokens(wanted, is_fence) {
  enough = true;
  for (r : 1 .. ROLLS) {
    found = 0;
    for (d : 0 .. DISKS - 1) { found = found | (HAS(reach, d) -> TOKENS(d, r) : 0) }
    bits_in(found);
    quorum = (size[r] / 2 > COPIES -> size[r] / 2 : COPIES) + 1;
    quorum = (quorum < size[r] -> quorum : size[r]);
    enough = enough && (!HAS(wanted, r) || (is_fence -> size[r] - count < quorum : count >= quorum))
  }
}

#define FROM(version) ((visible | 1 << (version)) >> (version) << (version))

active proctype jobs() {
  byte some;
  bool goes_on;
power_cut:
  atomic {
    members = 0; reach = 0; state = 0; met = 0; own = 0; counted = 0; some = 0; goes_on = false
  }
  atomic {
    some_of(ALL, reach);
    d_step {
      survey();
      count_tokens((WITHOUT == LATER_ROLLS -> 1 << latest : FROM(latest)), false);
      assert(enough || reach != ALL || is_cut || is_moving);  /* With all disks, no word is needed. */
      /* The user says "may start fresh" until some disk shows a roll, and later only to a job with all disks. */
      count = 0; for (d : 0 .. DISKS - 1) { count = count | shown[d] }
      goes_on = (enough || WITHOUT == QUORUM) && (latest != 0 || count == 0 || reach == ALL);
      met = latest; state = stems[latest]; bits_in(FROM(latest)); counted = count;
      assert(!goes_on || promised == 0 || HAS(state, promised))  /* No older version, and no "nothing saved". */
    }
    if :: goes_on -> goes_on = false; reach = 0 :: else -> goto power_cut fi
  }
epoch:
  atomic {
    rolls < ROLLS;
    some_of(ALL, reach); some_of(reach, members);
    d_step {
      rolls++; bits_in(members); size[rolls] = count;
      for (d : 0 .. DISKS - 1) { TOKENS(d, rolls) = HAS(members, d) << d }
    }
    any_of(reach, some);
    d_step {
      for (d : 0 .. DISKS - 1) {
        shown[d] = shown[d] | HAS((WITHOUT == LENDERS -> some & members : some), d) << rolls
      }
    }
    if :: some != reach -> some = 0; reach = 0; goto failure :: else -> some = 0 fi
  }
  atomic {
    d_step {
      survey();
      visible = visible & ~(1 << rolls);
      count_tokens((own != 0 -> 1 << own : (WITHOUT == LATER_FENCES -> 1 << met : FROM(met))), true);
      bits_in(FROM(met));
      enough = enough && (own != 0 || count >= counted || WITHOUT == MEMORY);
      goes_on = (enough || WITHOUT == FENCE) && (own != 0 || latest <= met);
      if :: goes_on -> own = rolls; met = 0; counted = 0 :: else fi
    }
    if :: goes_on -> goes_on = false :: skip -> goto failure fi
  }
  atomic {
    any_of(reach, some);
    d_step {
      state = state | 1 << rolls; stems[rolls] = state;
      for (d : 0 .. DISKS - 1) { mark[d] = (HAS(some, d) -> rolls : mark[d]) }
      if
      :: (some & members) == members ->
        promised = rolls;
        for (d : 0 .. DISKS - 1) {  /* The write is durable, and the keepers tidy up. */
          shown[d] = (HAS(members, d) -> shown[d] >> rolls << rolls : shown[d]);
          for (r : 1 .. rolls - 1) { TOKENS(d, r) = (HAS(members, d) -> 0 : TOKENS(d, r)) }
        }
      :: else
      fi;
      some = 0; reach = 0
    }
  }
failure:
  atomic { some = 0; members = 0; reach = 0; goes_on = false; if :: goto power_cut :: goto epoch fi }
}

active proctype leavers() {
  byte left, leaver, heir, carried[ROLLS + 1], its_rolls, its_mark;
  do
  :: atomic {
      left < LEAVERS;
      left++;
      select(leaver : 0 .. DISKS - 1); select(heir : 0 .. DISKS - 1);
      leaver != heir && !HAS(members, leaver);  /* Its team's epoch is over. */
      is_moving = true;
      if :: WITHOUT == LEAVERS_ORDER -> its_rolls = shown[leaver]; its_mark = mark[leaver] :: else fi
    }
    d_step {
      for (r : 1 .. ROLLS) {
        carried[r] = (HAS(members, leaver) -> 0 : TOKENS(leaver, r));
        TOKENS(leaver, r) = TOKENS(leaver, r) & ~(WITHOUT == STALE_LEAVER -> 0 : carried[r])
      }
    }
    d_step {
      if :: WITHOUT != LEAVERS_ORDER -> its_rolls = shown[leaver]; its_mark = mark[leaver] :: else fi;
      shown[heir] = shown[heir] | (WITHOUT == LEAVERS_ROLLS -> 0 : its_rolls);
      mark[heir] = (WITHOUT != LEAVERS_MARK && its_mark > mark[heir] -> its_mark : mark[heir]);
      its_rolls = 0; its_mark = 0
    }
    atomic {
      if :: is_cut = true :: d_step { for (r : 1 .. ROLLS) { TOKENS(heir, r) = TOKENS(heir, r) | carried[r] } } fi;
      d_step { for (r : 1 .. ROLLS) { carried[r] = 0 }; leaver = 0; heir = 0; is_moving = false }
    }
  od
}
