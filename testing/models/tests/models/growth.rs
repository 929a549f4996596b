use stratum_models::growth::*;

cases! { Growth:
    from_one_to_five = Bounds { restarts: 3, wipes: 2 } => {
        file_on_the_disk: FileOnTheDisk breaks NEVER_ALONE_AGAIN,
        change_before_file: ChangeBeforeFile breaks NEVER_ALONE_AGAIN,
        majority_poll: MajorityPoll breaks NEVER_ALONE_AGAIN,
        empty_disk_answers: EmptyDiskAnswers breaks NEVER_ALONE_AGAIN,
    }
}
