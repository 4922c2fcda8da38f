# Hazards, masks and constraints from a user's table

## Competing events with independent sigmoids

The objective has one sigmoid for each target, and no softmax. One hazard for each event and interval, each conditional only on survival so far, can add up to more than 1. Normalizing them afterwards
would bias each. So the hazards form one chain: each is conditional on all earlier ones being 0, also those of its own interval. The product of the sigmoids is then the multinomial likelihood, and any
outputs give valid incidences. The order of the events changes what an output means, so a later dataset appends new events.

## Censoring inside an interval

With yearly horizons, about 30% of the open loans of a young book are censored inside each interval. The matrix has a mask but no weight by target, so a rule can only keep such a record as a 0, or mask it.
The table has the largest relative error of six incidences: against Aalen-Johansen, and after the slash against the truth in three groups whose default risks differ 8.6-fold.
There were 2 million monthly durations, censored uniformly over 45 months, with the event times of `tests/datasets/test_hazards.py`.

| Rule | Constant hazards | Defaults rise with age, prepayments fall | Defaults only at a year's end |
|---|---|---|---|
| Mask it | +12.4% / +14.7% | +13.7% / +15.3% | -13.4% / -15.5% |
| Keep it | -12.0% / -12.9% | -18.5% / -20.8% | -25.4% / -28.1% |
| Keep it from the midpoint on (actuarial) | -0.5% / -0.7% | -9.1% / -9.6% | -18.9% / -21.4% |
| Keep it with the observed share of the interval | -1.0% / -1.3% | -9.5% / -9.9% | -19.2% / -21.8% |
| **Keep it with a fitted rate** | 0.0% / -0.6% | 0.0% / -1.6% | 0.0% / -1.5% |

The actuarial rule was the first plan, and a test with exponential times would have passed it. But no loan defaults in its first 90 days, and it understates such a 12-month probability by a tenth.

The fitted rate: of the records whose observation would stop at time c, the share with the event is its incidence F(c). For the mean to be the hazard h, the unmasked share must be F(c) / h. The records with
events fill a part of that, and the censored ones supply the rest. Summed over the censoring times, that is an identity of the Aalen-Johansen estimate. If competing events come early, they alone can exceed
the share, as in the last column; then some of them are masked too.

Two exact rules were rejected without a measurement. Inverse-probability weights need the distribution of censoring, which differs between vintages, and vintage is a feature. Giving a censored record its expected
outcome as a fraction pulls every prediction towards the mean. The fitted rates depend on the timing of events alone, so they also stay valid for a holdout.

The rates need the whole input. A scan counts weights by event and 64th of an interval, which merges by addition, and the encode stage derives the hazards. Monthly durations are exact for intervals of up to 64 months.

## Monotonic constraints

The optimizer gave every output the sign 1, and the proof read only the first. That would have forced prepayment to rise with the risk of default. It also proves nothing about the number that a lender needs: a higher
prepayment hazard lowers the later incidence of default. An incidence rises with its own hazards and falls with all others, so one event has the sign 1 and the others -1. Other targets can be left free.
Refusing a job that names no event was the alternative to taking the first; `init` writes its choice into the job, where it can be seen and changed.

## Warm starts

The job stores each target's index in the parent, because a worker has neither manifest when it loads step 0. New output weights are zero and not random: zero is within every bound, and predicts the target's mean.
A hazard with the same name and another interval is copied too; its bias is off, but its weights point the right way.
