//! A worker's part of a diagnosis: it plans the trials, and replays the smallest failure for its page.

use crate::farm_client::trials::FarmTrialExecutor;
use relaysim_campaign::{CampaignError, DiagnosisHandler, DiagnosisId, DiagnosisUpdate, format_error};
use relaysim_debug::{
    CausalityOptions, DebugError, FailureCapture, FailureRate, Recommendation, ScheduleRates, ShrinkOptions,
    ShrinkResult, TraceSource, capture_failure, collect_window_entries, explain_failure, find_larger_schedule,
    measure_causality, measure_schedules, recommend_schedule, shrink_failure,
};
use relaysim_farm::FarmClient;
use relaysim_format::{Bundle, Capture};
use relaysim_report::{DiagnosisState, Explanation, Findings, PacketCapture, TimeWindow, get_host_name};
use relaysim_runner::{Executable, format_failure_key};
use std::io;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

/// The searches end by themselves, but their trials can wait for the workers of a whole night.
const SEARCH_TIMEOUT: Duration = Duration::from_hours(12);
/// The least time between two reports of a smaller failure.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Must be called within a tokio runtime.
pub fn create_diagnosis_handler(client: FarmClient) -> DiagnosisHandler {
    let runtime = Handle::current();
    Arc::new(move |id, executable, cancellation| {
        let client = client.clone().with_diagnosis_scope(id);
        let executor = FarmTrialExecutor::new(client.clone(), runtime.clone(), cancellation.clone(), NonZeroU32::MIN);
        let job = Job { id, client, executable, executor, runtime: &runtime, cancellation };
        job.diagnose_failure().map_err(|error| CampaignError::Unavailable(error.to_string()))
    })
}

struct Job<'a> {
    id: DiagnosisId,
    client: FarmClient,
    executable: &'a Executable,
    executor: FarmTrialExecutor,
    runtime: &'a Handle,
    cancellation: &'a CancellationToken,
}

impl Job<'_> {
    /// Continues from the findings of earlier attempts. An error ends only this attempt.
    fn diagnose_failure(&self) -> Result<(), DebugError> {
        let diagnosis = self.send_request(self.client.read_diagnosis(self.id))?;
        if diagnosis.state == DiagnosisState::Complete {
            return Ok(());
        }
        let original = self.load_bundle(&diagnosis.original_key)?;
        let smallest = diagnosis.findings.map(|findings| self.load_bundle(&findings.bundle_key)).transpose()?;
        let (smallest, mut notes) = (smallest.as_ref().unwrap_or(&original), Vec::new());
        let result = note_error(self.shrink_failure(smallest), "The schedule is not shrunk", &mut notes)?;
        if result.as_ref().is_some_and(|result| result.is_timed_out) {
            let timeout = humantime::format_duration(SEARCH_TIMEOUT);
            notes.push(format!("The search for a smaller schedule ended at its timeout of {timeout}"));
        }
        let result = result.as_ref();
        // No other part needs the rates, which are measured meanwhile.
        std::thread::scope(|scope| {
            let measure_rates = |result| self.time_phase("failure rates", || measure_schedules(&self.executor, result));
            let thread = result.map(|result| scope.spawn(move || measure_rates(result)));
            let confirmation = result.map(|result| result.confirm_failure(self.executable, &result.bundle)).transpose();
            let result = note_error(confirmation, "The schedule is not shrunk", &mut notes)?.and(result);
            let bundle = result.map_or(smallest, |result| &result.bundle);
            let findings = Findings { notes, ..self.save_bundle(bundle)? };
            let mut update = DiagnosisUpdate { findings, explanation: None, is_complete: false };
            self.save_update(&update)?;
            self.analyze_failure(bundle, &mut update)?;
            if let Some((result, rates)) = result.zip(thread.map(join_thread)) {
                self.add_rates(&original, result, &rates?, &mut update)?;
            }
            self.save_update(&DiagnosisUpdate { is_complete: true, ..update })
        })
    }

    /// Adds `rates` to `update`, and a larger schedule if the smallest fails much less often.
    fn add_rates(
        &self,
        original: &Bundle,
        result: &ShrinkResult,
        rates: &ScheduleRates<'_>,
        update: &mut DiagnosisUpdate,
    ) -> Result<(), DebugError> {
        let schedule = Some(&rates.robust_failure.summary.schedule).filter(|&other| *other != update.findings.schedule);
        update.findings.larger_schedule = schedule.map(|schedule| (schedule.clone(), rates.robust_rate));
        update.findings.failure_rate = Some(rates.smallest_rate);
        if update.findings.plan_recheck().is_some() {
            return Ok(());
        }
        self.save_update(update)?;
        let is_sufficient = |rate: FailureRate| rate.count_required_passes().is_some();
        let larger =
            self.time_phase("larger schedules", || find_larger_schedule(&self.executor, result, is_sufficient))?;
        if larger.is_some() {
            update.findings.larger_schedule = larger;
            return Ok(());
        }
        // These runs can be as long as the test.
        let reliability =
            self.time_phase("original schedule", || recommend_schedule(&self.executor, original, result, rates))?;
        if let Some(Recommendation::Larger(schedule, rate)) = reliability.recommendation {
            update.findings.larger_schedule = Some((schedule, rate));
        }
        Ok(())
    }

    /// Adds the explanation, the decisive window and the capture of `bundle` to `update`.
    fn analyze_failure(&self, bundle: &Bundle, update: &mut DiagnosisUpdate) -> Result<(), DebugError> {
        let Findings { notes, decisive_window, capture, .. } = &mut update.findings;
        // The branches run on other workers. This one has at most one replay at a time, because of its memory.
        let (causality, explanation) = std::thread::scope(|scope| {
            let thread = scope.spawn(|| self.time_phase("explanation", || self.explain_failure(bundle)));
            (self.time_phase("branches", || self.measure_causality(bundle)), join_thread(thread))
        });
        let Some((mut explanation, log_settings)) = note_error(explanation, "There is no explanation", notes)? else {
            return Ok(());
        };
        let causality = causality.and_then(|mut causality| {
            let source = TraceSource::Replay(self.executable.clone());
            self.time_phase("window entries", || {
                collect_window_entries(&source, bundle, &mut causality, &explanation.hosts, &log_settings, None)
            })?;
            Ok(causality)
        });
        explanation.causality = note_error(causality, "There is no decisive window", notes)?;
        let window = explanation.causality.as_ref().and_then(|causality| causality.decisive_window.as_ref());
        *decisive_window = window.map(|window| TimeWindow { start_ns: window.start_ns, end_ns: window.end_ns });
        let result = self.time_phase("capture", || self.save_capture(bundle, &explanation));
        match note_error(result, "There is no capture", notes)? {
            Some(None) => notes.push("There is no capture: even a short part is too large".into()),
            result => *capture = result.flatten(),
        }
        update.explanation = Some(explanation);
        Ok(())
    }

    fn shrink_failure(&self, original: &Bundle) -> Result<ShrinkResult, DebugError> {
        let options = ShrinkOptions {
            seeds_per_candidate: NonZeroU32::new(8).expect("8 is not 0"),
            weakens_faults: true,
            timeout: SEARCH_TIMEOUT,
        };
        let last_report_time = Mutex::new(Instant::now());
        let save_progress = |bundle: &Bundle| {
            let mut time = last_report_time.lock().expect("no holder of the lock panics");
            if time.elapsed() >= PROGRESS_INTERVAL {
                let findings = self.save_bundle(bundle)?;
                self.save_update(&DiagnosisUpdate { findings, explanation: None, is_complete: false })?;
                *time = Instant::now();
            }
            Ok(())
        };
        let result = shrink_failure(self.executable, &self.executor, original, options, &save_progress)?;
        for (phase, time) in ["removal", "weakening"].into_iter().zip(result.phase_times) {
            self.log_phase(phase, time);
        }
        Ok(result)
    }

    fn time_phase<T>(&self, phase: &str, operation: impl FnOnce() -> T) -> T {
        let (start_time, result) = (Instant::now(), operation());
        self.log_phase(phase, start_time.elapsed());
        result
    }

    fn log_phase(&self, phase: &str, time: Duration) {
        tracing::info!("diagnosis {}: {phase} took {time:.2?}", self.id.0);
    }

    /// Also returns the log settings with which the run is unchanged.
    fn explain_failure(&self, bundle: &Bundle) -> Result<(Explanation, Capture), DebugError> {
        let source = TraceSource::Replay(self.executable.clone());
        let explain_with = |capture: Capture| {
            Ok((
                explain_failure(&source, bundle, None, Explanation::DEFAULT_STEP_COUNT, capture.clone(), None)?,
                capture,
            ))
        };
        match explain_with(Capture { log_filter: "info".parse().expect("info is a level"), ..Capture::default() }) {
            // The arguments of a log statement can change the run.
            Err(DebugError::Mismatch(_)) => explain_with(Capture::default()),
            result => result,
        }
    }

    fn measure_causality(&self, bundle: &Bundle) -> Result<relaysim_report::Causality, DebugError> {
        let options = CausalityOptions {
            timeout: Some(SEARCH_TIMEOUT),
            branch_count: NonZeroU32::new(16).expect("16 is not 0"),
            max_window_ns: 5_000_000_000,
            needs_counterexample: false,
        };
        Ok(measure_causality(self.executable, &self.executor, bundle, &options, |_| {})?.0)
    }

    fn save_capture(&self, bundle: &Bundle, explanation: &Explanation) -> Result<Option<PacketCapture>, DebugError> {
        let capture = capture_failure(&TraceSource::Replay(self.executable.clone()), bundle, explanation)?;
        let Some(FailureCapture { bytes, window, hosts }) = capture else { return Ok(None) };
        let hosts = hosts.iter().map(|&host| get_host_name(&bundle.summary.names, host).to_owned()).collect();
        Ok(Some(PacketCapture { key: self.send_request(self.client.save_capture(self.id, bytes))?, window, hosts }))
    }

    /// Returns the findings that consist of `bundle`, once that is durable.
    fn save_bundle(&self, bundle: &Bundle) -> Result<Findings, DebugError> {
        let bytes = bundle.encode().map_err(|error| DebugError::Output(io::Error::other(error)))?;
        let bundle_key = format_failure_key(&self.id.format_prefix(), &bundle.spec.test, bundle.spec.seed, &bytes);
        self.send_request(self.client.save_bundle(&bundle_key, bytes.into(), None))?;
        Ok(Findings { bundle_key, schedule: bundle.summary.schedule.clone(), ..Findings::default() })
    }

    fn load_bundle(&self, key: &str) -> Result<Bundle, DebugError> {
        let bytes = self.send_request(self.client.load_bundle(key))?;
        Bundle::decode(&bytes).map_err(|error| DebugError::Farm(format!("{key} is damaged: {error}")))
    }

    fn save_update(&self, update: &DiagnosisUpdate) -> Result<(), DebugError> {
        self.send_request(self.client.update_diagnosis(self.id, update))
    }

    /// Sends nothing after a cancellation, which interrupts the replays and so can have falsified their results.
    fn send_request<T>(&self, request: impl Future<Output = Result<T, CampaignError>>) -> Result<T, DebugError> {
        let result = self.runtime.block_on(self.cancellation.run_until_cancelled(request));
        let result = result.ok_or_else(|| DebugError::Farm("the lease of the diagnosis has ended".into()))?;
        result.map_err(|error| DebugError::Farm(format_error(&error)))
    }
}

fn join_thread<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Turns an error that another attempt would have too into one of `notes`, which starts with its `consequence`.
fn note_error<T>(
    result: Result<T, DebugError>,
    consequence: &str,
    notes: &mut Vec<String>,
) -> Result<Option<T>, DebugError> {
    match result {
        Err(DebugError::Attempt(_) | DebugError::Farm(_) | DebugError::Output(_) | DebugError::TemporaryFile(_))
        | Ok(_) => result.map(Some),
        Err(error) => {
            notes.push(format!("{consequence}: {error}"));
            Ok(None)
        }
    }
}
