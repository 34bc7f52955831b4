//! Chooses the times at which a run is branched, and the number of branches from each.

use itertools::Itertools;
use relaysim_report::BranchPoint;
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
        if let window_count @ 2.. = (end_ns - start_ns).div_ceil(width_ns) {
            let times_ns = (1..3).map(|third| start_ns + (third * window_count / 3).max(1) * width_ns).dedup();
            let new_points = measure_points(&Vec::from_iter(times_ns), *branch_counts.start())?;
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the window and the number of branches for a curve over the times 0 to 1000. `count_failures` gets the
    /// time and the branch count.
    fn search_curve(
        branch_counts: RangeInclusive<u32>,
        count_failures: impl Fn(u64, u32) -> u32,
    ) -> (Option<[u64; 2]>, u32) {
        let measure_points = |times_ns: &[u64], branch_count| {
            Ok::<_, ()>(Vec::from_iter(times_ns.iter().map(|&time_ns| BranchPoint {
                time_ns,
                branch_count,
                failure_count: count_failures(time_ns, branch_count),
                other_failure_count: 0,
            })))
        };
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

    /// Five failed lookups end a session, and the fifth makes the failure certain.
    #[test]
    #[should_panic(expected = "KNOWN BUG window-without-cause:")]
    fn window_contains_the_last_of_several_necessary_events() {
        let steps = [(101, 100), (301, 150), (501, 400), (701, 200), (901, 150)];
        let count_failures = |time_ns, _| steps.iter().filter(|step| step.0 < time_ns).map(|step| step.1).sum();
        let [start_ns, end_ns] = search_curve(1000..=1000, count_failures).0.unwrap();
        assert!((start_ns..end_ns).contains(&901), "KNOWN BUG window-without-cause: {start_ns}..{end_ns}");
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
