//! Chooses the times at which a run is branched, and the number of branches from each.

use itertools::Itertools;
use relaysim_report::BranchPoint;
use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// With this many points, the search stops returning to other intervals. A gradual rise would otherwise split them all.
const MAX_EXPLORED_POINT_COUNT: usize = 20;
/// A rise needs no further branches if its square times the branch count of either end reaches this.
const MIN_SIGNIFICANCE: f64 = 4.0;

/// Divides the interval of `points` with the largest rise into thirds, at multiples of `width_ns`, until it spans at
/// most that, and returns its ends. Returns `None` if no interval rises.
///
/// `measure_points` returns a point for each time, with at least the given number of branches. That is the start of
/// `branch_counts`, and more at the ends of a window whose rise could be noise.
pub(super) fn find_largest_rise<Error>(
    points: &mut Vec<BranchPoint>,
    width_ns: u64,
    branch_counts: RangeInclusive<u32>,
    mut measure_points: impl FnMut(&[u64], u32) -> Result<Vec<BranchPoint>, Error>,
) -> Result<Option<[u64; 2]>, Error> {
    let mut indices = 0..0;
    loop {
        if points.len() < MAX_EXPLORED_POINT_COUNT {
            indices = 0..points.len() - 1;
        }
        let rises = (indices.clone())
            .map(|index| (index, points[index + 1].compute_probability() - points[index].compute_probability()));
        let largest = rises.filter(|&(_, rise)| rise > 0.0).max_by(|first, second| first.1.total_cmp(&second.1));
        let Some((index, rise)) = largest else { return Ok(None) };
        let [start_ns, end_ns] = [points[index].time_ns, points[index + 1].time_ns];
        if let Some(times_ns) = divide_interval([start_ns, end_ns], width_ns) {
            let new_points = measure_points(&times_ns, *branch_counts.start())?;
            indices = index..index + 1 + new_points.len();
            points.splice(index + 1..index + 1, new_points);
            continue;
        }
        // The last point is the recorded run, whose failure is certain.
        let end_index = (index + 2).min(points.len() - 1);
        let ends = &mut points[index..end_index];
        let branch_count = ends.iter().map(|point| point.branch_count).min().unwrap_or_default();
        if branch_count >= *branch_counts.end() || rise * rise * f64::from(branch_count) >= MIN_SIGNIFICANCE {
            return Ok(Some([start_ns, end_ns]));
        }
        let times_ns = &[start_ns, end_ns][..ends.len()];
        ends.copy_from_slice(&measure_points(times_ns, (2 * branch_count).min(*branch_counts.end()))?);
        indices = 0..points.len() - 1;
    }
}

/// Returns an interval of at most `width_ns`, not before `min_time_ns`, such that a branch from its start lacks the
/// failure and all `branch_count` branches from its end have it. Returns `None` if every branch of `points` from
/// `min_time_ns` on has the failure.
pub(super) fn find_last_rise<Error>(
    points: &mut Vec<BranchPoint>,
    min_time_ns: u64,
    width_ns: u64,
    branch_count: u32,
    mut measure_points: impl FnMut(&[u64], u32) -> Result<Vec<BranchPoint>, Error>,
) -> Result<Option<[u64; 2]>, Error> {
    let is_uncertain = |point: &BranchPoint| point.time_ns >= min_time_ns && point.failure_count < point.branch_count;
    // The last point is the recorded run, so each uncertain point has a successor.
    while let Some(index) = points.iter().rposition(is_uncertain) {
        let [start_ns, end_ns] = [points[index].time_ns, points[index + 1].time_ns];
        if index + 2 < points.len() && points[index + 1].branch_count < branch_count {
            points.splice(index + 1..index + 2, measure_points(&[end_ns], branch_count)?);
        } else if let Some(times_ns) = divide_interval([start_ns, end_ns], width_ns) {
            points.splice(index + 1..index + 1, measure_points(&times_ns, branch_count)?);
        } else {
            return Ok(Some([start_ns, end_ns]));
        }
    }
    Ok(None)
}

/// Returns the times that a search can ask for after it has divided the intervals between `times_ns`, soonest first.
pub(super) fn list_later_times(times_ns: &[u64], width_ns: u64) -> impl Iterator<Item = u64> + use<> {
    let mut intervals = VecDeque::from_iter(times_ns.array_windows().copied());
    let divisions = std::iter::from_fn(move || {
        let interval @ [start_ns, end_ns] = intervals.pop_front()?;
        let Some(times_ns) = divide_interval(interval, width_ns) else { return Some(Vec::new()) };
        intervals.extend([&[start_ns][..], &times_ns, &[end_ns]].concat().array_windows());
        Some(times_ns)
    });
    divisions.flatten()
}

/// Returns the times that divide an interval into thirds, or `None` if it spans at most `width_ns`.
fn divide_interval([start_ns, end_ns]: [u64; 2], width_ns: u64) -> Option<Vec<u64>> {
    let window_count = (end_ns - start_ns).div_ceil(width_ns);
    let times_ns = (1..3).map(|third| start_ns + (third * window_count / 3).max(1) * width_ns).dedup();
    (window_count >= 2).then(|| times_ns.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the function that measures a curve. `count_failures` gets the time and the branch count.
    fn create_curve(count_failures: impl Fn(u64, u32) -> u32) -> impl Fn(&[u64], u32) -> Result<Vec<BranchPoint>, ()> {
        move |times_ns, branch_count| {
            Ok(Vec::from_iter(times_ns.iter().map(|&time_ns| BranchPoint {
                time_ns,
                branch_count,
                failure_count: count_failures(time_ns, branch_count),
                other_failure_count: 0,
            })))
        }
    }

    /// Returns the window and the number of branches for a curve over the times 0 to 1000.
    fn search_curve(
        branch_counts: RangeInclusive<u32>,
        count_failures: impl Fn(u64, u32) -> u32,
    ) -> (Option<[u64; 2]>, u32) {
        let measure_points = create_curve(count_failures);
        let mut points = measure_points(&[0, 1000], *branch_counts.start()).unwrap();
        let window = find_largest_rise(&mut points, 5, branch_counts, measure_points);
        (window.unwrap(), points.iter().map(|point| point.branch_count).sum())
    }

    #[test]
    fn largest_step_is_found_although_another_third_rises_more() {
        let steps = [(101, 400), (700, 300), (900, 300)];
        let count_failures = |time_ns, _| steps.iter().filter(|step| step.0 < time_ns).map(|step| step.1).sum();
        assert_eq!(search_curve(1000..=1000, count_failures).0, Some([100, 105]));
    }

    /// The fifth of five events makes the failure certain. After the fourth, 4 of 4 branches fail by chance.
    #[test]
    fn last_rise_contains_the_last_of_several_necessary_events() {
        let steps = [(101, 1), (301, 2), (501, 8), (701, 2), (901, 3)];
        let measure_points = create_curve(|time_ns, branch_count| {
            let failure_count: u32 = steps.iter().filter(|step| step.0 < time_ns).map(|step| step.1).sum();
            (failure_count * branch_count).div_ceil(16)
        });
        let mut points = measure_points(&[0, 1000], 4).unwrap();
        assert_eq!(find_largest_rise(&mut points, 5, 4..=16, &measure_points), Ok(Some([500, 505])));
        assert_eq!(find_last_rise(&mut points, 505, 5, 16, &measure_points), Ok(Some([900, 905])));
        assert_eq!(find_last_rise(&mut points, 905, 5, 16, &measure_points), Ok(None));
    }

    #[test]
    fn gradual_rise_needs_few_points_and_constant_curve_has_no_window() {
        let (window, branch_count) = search_curve(1000..=1000, |time_ns, _| time_ns as u32);
        assert!(window.is_some() && branch_count <= 30_000, "{branch_count}");
        assert_eq!(search_curve(4..=16, |_, branch_count| branch_count), (None, 8));
    }

    #[test]
    fn only_an_uncertain_rise_gets_more_branches() {
        let count_failures = |time_ns, branch_count| if time_ns > 902 { branch_count } else { 0 };
        assert_eq!(search_curve(4..=16, count_failures), (Some([900, 905]), 44));
        // From time 200 on, the first three branches fail by chance.
        let add_noise = |time_ns, branch_count| count_failures(time_ns, branch_count).max(3 * u32::from(time_ns > 200));
        assert_eq!(search_curve(4..=16, add_noise).0, Some([900, 905]));
    }
}
