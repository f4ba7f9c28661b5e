/* What the models share: removing a rule, and stating a property. */

/* -DWITHOUT=RULE removes one of the rules in the model's mtype. */
#ifndef WITHOUT
#define WITHOUT nothing
#endif
#define keeps(rule) (WITHOUT != rule)

/*
 * A property is a hidden variable, so that a failed assertion names it. -DONLY=PROPERTY leaves the
 * others unchecked, so that a counterexample goes on to the harm in question.
 */
#ifdef ONLY
#define check(property, holds) ONLY = true; property = (holds); assert(ONLY)
#else
#define check(property, holds) property = (holds); assert(property)
#endif

#define each(i, first, last) for (i : first .. last)
#define paste(a, b) a##b
